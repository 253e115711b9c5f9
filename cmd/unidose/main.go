// Command unidose runs and operates a replicated pharmacy ordering service.
package main

import (
	_ "embed"
	"strings"

	lab "larchfield.example/unidose/internal/lab/commands"
	"larchfield.example/unidose/once/oncecli"
	"larchfield.example/unidose/pharmacy/commands"
	"larchfield.example/unidose/pharmacy/doors"
)

//go:embed RELEASE
var release string

func main() {
	oncecli.Main(doors.App(), commands.Add, lab.Add, func(p *oncecli.Program) { p.Release = strings.TrimSpace(release) })
}
