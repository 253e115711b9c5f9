// Package commands is what the pharmacy adds to the library's command line.
package commands

import "larchfield.example/unidose/once/oncecli"

// Add gives the program the command order, and help in a pharmacy's terms wherever a
// mistake could harm a patient.
func Add(p *oncecli.Program) {
	p.Summary = "Replicated pharmacy ordering that never releases a dose twice"
	p.Own = append(p.Own, newOrderCommand(p))
	p.Own = append(p.Own, newForwardCommand(p), newCheckCommand(p))
	p.Help = map[string]oncecli.Help{
		"resolve": {
			Example: `  unidose resolve run --call a:812:h017:o-123:cabinet:1 --performed --remaining 96 --why "counted the bin"
  unidose resolve run --call a:812:h017:o-123:cabinet:1 --never-performed --token-file mine --why "restarted, bin is full"`,
		},
		"incidents": {
			Long: `List the open incidents. An incident is proof that an outside system did something
other than an order's record says, such as a reply to a call that a pharmacist had
settled as never performed. The record never changes, but an extra dose counts toward
the patient's limit.

With --close, close one call's incidents instead. The cell keeps why, when, and the
name of your token. The dose goes on counting. If someone has closed them already,
it says who, and exits with 1.`,
		},
	}
}
