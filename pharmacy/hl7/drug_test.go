package hl7

import (
	"testing"

	"larchfield.example/unidose/pharmacy/intake"
)

func TestACodeOfAnUndeclaredSystemIsRefusedInEveryFieldThatNamesAProduct(t *testing.T) {
	f := newFixture(t)
	prescribed := func(fields ...string) string {
		return edit(with(append([]string{"RXO-1", "d1", "RXO-11", "2"}, fields...)...), "RXE||d1^name||||||||2\r", "")
	}
	for _, code := range []string{"d1^Morphine^RXNORM", "d1^^L", "d1^^99X", "d1^^NDC", "d1^^RXNORM^d1"} {
		for _, text := range []string{with("RXE-2", code), prescribed("RXO-1", code), prescribed("RXO-10", code)} {
			f.wantRefusal(t, text, "drug_systems")
		}
		f.wantRefusal(t, tenMilligrams(code, "d1"), "RXE-5")
	}
	newConfiguredFixture(t, drugInFourthComponent).wantRefusal(t, with("RXE-2", "x^^^d1^^RXNORM"), "drug_systems")
	for code, want := range map[string]string{"d1": "d1", "d1^name^^197361^^RXNORM": "d1", "0002-1433-80^^NDC": "00002143380"} {
		if got := f.orderOf(t, with("RXE-2", code)).Drug; got != want {
			t.Errorf("%s released %s", code, got)
		}
	}
	f.orderOf(t, prescribed("RXO-10", "d1"))
}

func TestADeclaredSystemsCodesAreTheFormularysOwn(t *testing.T) {
	for _, drugs := range [][]intake.Drug{nil, {{ID: "d1"}}} {
		f := newConfiguredFixture(t, vocabulary(intake.Tables{DrugSystems: []string{"L"}, Drugs: drugs}))
		for _, code := range []string{"d1", "d1^^L", "d1^^l^d2^^RXNORM"} {
			if got := f.orderOf(t, with("RXE-2", code)).Drug; got != "d1" {
				t.Errorf("%s released %s", code, got)
			}
		}
		f.wantRefusal(t, with("RXE-2", "d1^^RXNORM"), "vocabulary.drug")
		f.wantRefusal(t, with("RXE-2", "d1^^L^d2^^L"), "RXE-2")
	}
}
