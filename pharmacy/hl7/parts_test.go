package hl7

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"larchfield.example/unidose/pharmacy"
	"larchfield.example/unidose/pharmacy/intake"
)

// passedOver has the parts of honoured fields in which any text may pass, written as
// field(repetition).component.subcomponent. It is the test's own list, and is not taken
// from the door's tables, so that a reader which skips a part can't excuse itself.
var passedOver = regexp.MustCompile(`^(` + strings.Join([]string{
	`MSH-4\(1\)\.[23]\.1`, `MSH-9\(1\)\.3\.1`, `MSH-12\(1\)\.[23]\.\d+`, // universal id, structure, national version
	`PID-3\(\d\)\.(2|3|4|6|7|9|10)\.\d+`,                         // check digit, assigners, first day
	`PID-3\(2\)\.[15]\.1`,                                        // another's identifier
	`(PV1-3|RXE-8|RXE-42|RXO-8|RXO-34)\(1\)\.([2-9]|1[01])\.\d+`, // room, bed, building
	`(RXE-40|RXO-32)\(1\)\.[23]\.1`,                              // the pharmacy's name
	`(RXE-2|RXO-1|RXO-10)\(1\)\.([2-8]|1[0-2])\.\d+`,             // the drug's names, and its codes in other systems
}, "|") + `)$`)

// naming has the fields whose whole text is a name, so that more text makes another name.
var naming = regexp.MustCompile(`^(MSH-3|ORC-(2|3|4|8|33)|RXE-(15|32)|RXO-29)\(|^(PID-3|PV1-3|RXE-2|RXO-1)\(1\)\.1\.1$`)

func TestTextAddedToAnyPartIsRefusedUnlessThePartIsListedAsHarmless(t *testing.T) {
	const tablets, at = "TAB^tablet^HL70292^{tbl}^^UCUM", "202701040830"
	shared := []string{
		"MSH-18", "ASCII", "PID-30", "N", "ORC-3", "77", "ORC-5", "IP", "ORC-7", "2&TAB^ONCE^X1^" + at + "^" + at + "^S^^now^^^^1", "ORC-15", at,
		"TQ1-2", "2^TAB&tablet&L", "TQ1-3", "ONCE&Once&HL70335", "TQ1-4", "0830", "TQ1-7", at, "TQ1-8", at, "TQ1-9", "R^Routine^HL70485",
		"TQ1-11", "now", "TQ1-14", "1", "RXR-5", "PO^by mouth^L", "NTE-3", "with food",
	}
	encoded := with(append(shared,
		"RXE-3", "500", "RXE-4", "500", "RXE-5", "mg^milligram^UCUM", "RXE-7", "^Take 2 tablets by mouth now", "RXE-8", "c1", "RXE-11", tablets,
		"RXE-12", "0", "RXE-25", "250", "RXE-26", "mg", "RXE-30", "UD", "RXE-33", "1", "RXE-34", "TAB", "RXE-40", "c1")...)
	prescribed := edit(with(append(shared,
		"RXO-1", "d1^name", "RXO-2", "2", "RXO-4", tablets, "RXO-10", "d1", "RXO-11", "2", "RXO-12", tablets, "RXO-18", "250", "RXO-19", "mg")...),
		"RXE||d1^name||||||||2\r", "")
	f := newFixture(t)
	for _, accepted := range []string{with("TQ1-1", "1"), encoded, prescribed} {
		before := f.orderOf(t, accepted)
		for part, text := range withTextInEachPart(accepted, "Q6H") {
			f.placed = nil
			f.exchange(t, text)
			asBefore := slices.Equal(f.placed, []pharmacy.Order{before})
			if f.placed != nil && !(asBefore && passedOver.MatchString(part)) && !(!asBefore && naming.MatchString(part)) {
				t.Errorf("text in %s was passed over: placed %v", part, f.placed)
			}
		}
	}
}

// withTextInEachPart yields the message with the text added to one part of one honoured
// field, for each such part, whether or not the message has anything there.
func withTextInEachPart(message, text string) func(yield func(part, message string) bool) {
	return func(yield func(part, message string) bool) {
		lines := strings.Split(message, "\r")
		for i, line := range lines {
			for _, segment := range segments {
				for _, rule := range segment.fields {
					if !strings.HasPrefix(line, segment.name) || rule.treatment != intake.Honoured {
						continue
					}
					column := rule.first + 1
					if segment.name == "MSH" {
						column--
					}
					for _, place := range places() {
						changed := slices.Clone(lines)
						changed[i] = addAt(line, "|~^&", append([]int{column}, place...), text)
						yield(fmt.Sprintf("%s-%d(%d).%d.%d", segment.name, rule.first, place[0], place[1], place[2]), strings.Join(changed, "\r"))
					}
				}
			}
		}
	}
}

// places has each repetition, component and subcomponent that is tried.
func places() (all [][]int) {
	for repetition := 1; repetition <= 2; repetition++ {
		for component := 1; component <= 14; component++ {
			for subcomponent := 1; subcomponent <= 2 || component <= 2 && subcomponent <= 13; subcomponent++ {
				all = append(all, []int{repetition, component, subcomponent})
			}
		}
	}
	return all
}

func addAt(value, delimiters string, place []int, text string) string {
	if len(place) == 0 {
		return value + text
	}
	parts := strings.Split(value, delimiters[:1])
	parts = append(parts, make([]string, max(0, place[0]-len(parts)))...)
	parts[place[0]-1] = addAt(parts[place[0]-1], delimiters[1:], place[1:], text)
	return strings.Join(parts, delimiters[:1])
}
