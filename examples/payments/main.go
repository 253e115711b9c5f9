// Payments is a second application of the library: a fraud check, a card charge and a ledger.
package main

import "log"

func main() { log.Fatal(app.Name + " has no commands yet: run its rules with go test") }
