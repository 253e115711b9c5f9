// Command unidose runs and operates a replicated pharmacy ordering service.
package main

import (
	lab "larchfield.example/unidose/internal/lab/commands"
	"larchfield.example/unidose/once/oncecli"
	"larchfield.example/unidose/pharmacy/commands"
	"larchfield.example/unidose/pharmacy/doors"
)

func main() { oncecli.Main(doors.App(), commands.Add, lab.Add) }
