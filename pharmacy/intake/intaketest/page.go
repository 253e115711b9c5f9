// Package intaketest keeps the documents' tables of fields the same as the doors' own.
package intaketest

import (
	"flag"
	"os"
	"strings"
	"testing"

	"larchfield.example/unidose/pharmacy/intake"
)

var update = flag.Bool("update", false, "rewrite the generated tables in docs/")

// marker ends the part of a page that a person writes.
const marker = "<!-- The rest of this page is generated from the door's tables: run its tests with -update. -->\n"

// CheckPage fails the test unless the page ends with the marker and the tables.
func CheckPage(t *testing.T, path, tables string) {
	t.Helper()
	page, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	written, generated, _ := strings.Cut(string(page), marker)
	if *update {
		if err := os.WriteFile(path, []byte(written+marker+tables), 0o644); err != nil {
			t.Fatal(err)
		}
	} else if generated != tables {
		t.Errorf("%s is not what the code does: run this test with -update", path)
	}
}

// Sentence makes one of a rule's explanation. That of a refusal follows a field's name.
func Sentence(treatment intake.Treatment, explanation string) string {
	if treatment == intake.Refused {
		return "It " + explanation + "."
	}
	return explanation
}
