package hl7

import (
	"fmt"
	"strings"
	"testing"

	"larchfield.example/unidose/pharmacy/intake"
	"larchfield.example/unidose/pharmacy/intake/intaketest"
)

func TestEachFieldIsTreatedAsItsTableSays(t *testing.T) {
	f := newFixture(t)
	for _, segment := range segments {
		next := 1
		for _, rule := range segment.fields {
			if rule.first != next {
				t.Errorf("the table of %s has no field %d", segment.name, next)
			}
			next = rule.last + 1
			for number := rule.first; number <= rule.last; number++ {
				name := fmt.Sprint(segment.name, "-", number)
				if rule.treatment == intake.Refused {
					f.wantRefusal(t, with(name, "1"), name)
				}
				if rule.treatment == intake.Harmless && name != "MSH-1" && name != "MSH-2" && f.orderOf(t, with(name, "9^x~8")) != usualOrder {
					t.Errorf("%s changed the order to %v", name, f.placed)
				}
			}
		}
		if name := fmt.Sprint(segment.name, "-", next); segment.treatment == intake.Honoured {
			f.wantRefusal(t, with(name, "1"), name)
		}
	}
}

func TestTheDocumentsListEveryField(t *testing.T) {
	var page strings.Builder
	table := func(heading, prefix string, fields rules) {
		fmt.Fprintf(&page, "\n## %s\n\n| Field | Name | Treatment | How, or why |\n| --- | --- | --- | --- |\n", heading)
		for _, rule := range fields {
			numbers := fmt.Sprint(prefix, rule.first)
			if rule.last > rule.first {
				numbers += fmt.Sprint(" to ", rule.last)
			}
			fmt.Fprintf(&page, "| %s | %s | %s | %s |\n", numbers, rule.name, rule.treatment, intaketest.Sentence(rule.treatment, rule.explanation))
		}
	}
	others := "\n## Other segments\n\n| Segment | Name | Treatment | Why |\n| --- | --- | --- | --- |\n"
	for _, s := range segments {
		if s.treatment == intake.Honoured {
			table(s.name+": "+s.title, s.name+"-", s.fields)
		} else {
			others += fmt.Sprintf("| %s | %s | %s | %s |\n", s.name, s.title, s.treatment, intaketest.Sentence(s.treatment, s.why))
		}
	}
	table("TQ: the components of ORC-7 and RXE-1", "TQ.", timingComponents)
	page.WriteString("\n## Where there is a profile\n\nThese take the place of the rules above, in [a prescription](prescriptions.md#hl7-and-fhir). No field of it names a cabinet.\n\n" +
		"| Field | Name | Treatment | How | In a dose too |\n| --- | --- | --- | --- | --- |\n")
	for _, x := range courseRules {
		name := strings.Replace(nameOf(x.segment, x.first), "TQ-", "TQ.", 1)
		fmt.Fprintf(&page, "| %s | %s | %s | %s | %s |\n", name, x.name, x.treatment, x.explanation, map[bool]string{true: "yes"}[x.ofDoses])
	}
	intaketest.CheckPage(t, "../../docs/integration/hl7-fields.md", page.String()+others)
}
