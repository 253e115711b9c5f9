// Command payments is a small application on package once: a fraud check, a card charge
// and a ledger. Its rules are in rules.go.
//
// Run with no arguments, it gives a demonstration. With arguments it is a whole service
// and its operator's tool: try --help.
package main

import (
	"log"
	"os"

	"larchfield.example/unidose/once/oncecli"
)

func main() {
	if len(os.Args) > 1 {
		oncecli.Main(app)
	} else if err := demonstrate(os.Stdout); err != nil {
		log.Fatal(err)
	}
}
