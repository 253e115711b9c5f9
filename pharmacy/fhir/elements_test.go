package fhir

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	r4 "github.com/samply/golang-fhir-models/fhir-models/fhir"

	"larchfield.example/unidose/pharmacy/intake/intaketest"
)

// The library's types are generated from R4, so they are its list of elements. Whatever
// the table lacks is refused, but it should be so on purpose.
func TestTheTableHasEveryElementOfR4(t *testing.T) {
	var check func(object reflect.Type, prefix string)
	check = func(object reflect.Type, prefix string) {
		for field := range object.Fields() {
			name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
			path, kind := prefix+name, field.Type
			listed := slices.ContainsFunc(elements, func(e element) bool { return e.path == path })
			if !listed && !slices.Contains([]string{"id", "extension", "modifierExtension"}, name) {
				t.Errorf("the table lacks %s", path)
			}
			if slices.ContainsFunc(elements, func(e element) bool { return strings.HasPrefix(e.path, path+".") }) {
				check(kind.Elem(), path+".")
			}
		}
	}
	check(reflect.TypeFor[r4.MedicationRequest](), "")
}

func TestTheDocumentsListEveryElement(t *testing.T) {
	var page strings.Builder
	table := func(heading string, rows []element) {
		fmt.Fprintf(&page, "\n## %s\n\n| Element | Treatment | How, or why |\n| --- | --- | --- |\n", heading)
		for _, e := range rows {
			fmt.Fprintf(&page, "| `%s` | %s | %s |\n", e.path, e.treatment, intaketest.Sentence(e.treatment, e.explanation))
		}
	}
	table("MedicationRequest", elements)
	table("The contained Medication", medicationElements)
	table("Where there is a profile: a prescription, and a dose under one", takenElements)
	table("Where there is a profile: a prescription", courseElements)
	intaketest.CheckPage(t, "../../docs/integration/fhir-elements.md", page.String())
}
