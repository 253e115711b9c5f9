package hl7

import (
	"strconv"
	"strings"
	"testing"

	"larchfield.example/unidose/once"
	"larchfield.example/unidose/once/er7"
)

// with returns a message of one order, two of d1, with each field named set to the
// value after it. A segment that the message lacks is added at its end.
func with(fieldsAndValues ...string) string {
	lines := strings.Split(strings.TrimSuffix(edit(message("d1"), "|MODE", "||", "083100|", "083100+0000|"), "\r"), "\r")
	for i := 0; i < len(fieldsAndValues); i += 2 {
		name, digits, _ := strings.Cut(fieldsAndValues[i], "-")
		number, _ := strconv.Atoi(digits)
		if name == "MSH" {
			number--
		}
		at := 0
		for at < len(lines) && !strings.HasPrefix(lines[at], name) {
			at++
		}
		if at == len(lines) {
			lines = append(lines, name)
		}
		fields := strings.Split(lines[at], "|")
		fields = append(fields, make([]string, max(0, number+1-len(fields)))...)
		fields[number] = fieldsAndValues[i+1]
		lines[at] = strings.Join(fields, "|")
	}
	return strings.Join(lines, "\r") + "\r"
}

// wantRefusal demands a final refusal that names the field, and that nothing is placed.
func (f *fixture) wantRefusal(t *testing.T, text, named string) {
	t.Helper()
	f.placed = nil
	ack, err := er7.Parse(f.open(t.Context(), f.keeper.Check, f.complete(text), false).answer(t.Context()))
	must(t, err)
	said := ""
	for _, e := range ack.All("ERR") {
		said += e.Field(8)
	}
	if code := ack.All("MSA")[0].Field(1); code != er7.AE || !strings.Contains(said, named) || f.placed != nil {
		t.Errorf("got %s %q and placed %v, want AE that names %s, for\n%s", code, said, f.placed, named, edit(text, "\r", "\n"))
	}
}

// refuseEach takes cases whose first field is the one to be named.
func refuseEach(t *testing.T, cases [][]string) {
	t.Helper()
	f := newFixture(t)
	for _, c := range cases {
		f.wantRefusal(t, with(c...), c[0])
	}
}

func TestAnAmountThatIsNotACountOfItemsIsRefused(t *testing.T) {
	refuseEach(t, [][]string{
		{"RXE-11", "mg", "RXE-10", "4"},
		{"RXE-11", "UNT", "RXE-10", "700"},
		{"RXE-11", "BOX"},
		{"RXE-11", "^mL"},
		{"RXE-11", "^^^mL"},
		{"RXE-11", "EA^box of 10"},
		{"RXE-11", "TAB~BOX"},
		{"RXE-5", "mg", "RXE-11", "", "RXE-10", "4", "RXE-3", "4"},
		{"RXE-5", "mL", "RXE-11", "", "RXE-10", "120", "RXE-3", "5"},
		{"RXE-10", "4^mg"},
		{"RXE-10", "2~20"},
		{"RXE-28", "30"},
		{"RXE-5", "mg/kg", "RXE-3", "2"},
		{"RXE-4", "2", "RXE-3", "1", "RXE-10", "1"},
	})
	newFixture(t).wantRefusal(t, edit(message("d1"), "RDE^O11^RDE_O11", "OMP^O09", "RXE||d1^name", "RXO|d1||", "|2\r", "|2|BOX\r"), "RXO-12")
}

func TestAnOrderThatIsHeldStoppedOrDoneIsRefused(t *testing.T) {
	refuseEach(t, [][]string{
		{"ORC-5", "HD"}, {"ORC-5", "CA"}, {"ORC-5", "DC"}, {"ORC-5", "CM"}, {"ORC-5", "ER"}, {"ORC-5", "IP~DC"}, {"ORC-5", "^DC"},
		{"ORC-1", "NW~CA"}, {"ORC-1", "RE"}, {"ORC-25", "X"},
		{"RXE-20", "Y"}, {"RXO-16", "Y"}, {"RXO-31", "EVN"}, {"RXE-17", "1"}, {"RXE-18", "202701040700"},
		{"PID-30", "Y"}, {"PV1-36", "20"}, {"PV1-36", "01^Home"}, {"PV1-37", "HOSPICE"}, {"MSH-11", "P^R"},
	})
}

func TestACourseOrAnAsNeededOrderIsRefused(t *testing.T) {
	refuseEach(t, [][]string{
		{"TQ1-3", "TID"}, {"TQ1-3", "PRN"}, {"TQ1-3", "ONCE~Q8H"}, {"TQ1-3", "^^^^8^h"},
		{"TQ1-4", "0900"}, {"TQ1-5", "8^h"}, {"TQ1-6", "7^d"}, {"TQ1-9", "PRN"}, {"TQ1-9", "S~P"},
		{"TQ1-10", "if in pain"}, {"TQ1-12", "S"}, {"TQ1-14", "21"}, {"TQ1-2", "1^TAB"}, {"TQ1-2", "2^doses"},
		{"TQ1-8", "202701110830", "TQ1-7", "202701040830"},
		{"TQ1-8", "202701040730", "TQ1-7", "202701040830"},
		{"TQ1-7", "soon"},
		{"ORC-7", "1^BID"}, {"ORC-7", "^^D7"}, {"ORC-7", "^^^^^PRN"}, {"ORC-7", "^^^^^^if in pain"}, {"ORC-7", "^ONCE~^ONCE"},
		{"ORC-7", "^ONCE&0900"}, {"ORC-7", "^^^^^^^^^^^3"}, {"ORC-7", "^^^^^^^^^^^^x"},
		{"RXE-1", "1^Q6H^D7"}, {"RXE-12", "3"}, {"RXE-19", "6^TAB"}, {"RXE-22", "H1"}, {"RXE-23", "125"}, {"RXE-44", "S"},
		{"RXE-3", "1", "RXE-5", "TAB", "RXE-10", "21"},
		{"RXE-3", "500", "RXE-5", "mg", "RXE-25", "0.5", "RXE-26", "g", "RXE-10", "21", "RXE-11", "TAB"},
		{"RXE-3", "3", "RXE-5", "TAB"},
		{"RXO-2", "1", "RXO-4", "TAB"},
	})
	newFixture(t).wantRefusal(t, with("TQ1-3", "ONCE")+"TQ1|2||ONCE\r", "TQ1")
}

func TestFreeTextThatMightChangeTheDoseIsRefused(t *testing.T) {
	refuseEach(t, [][]string{
		{"RXE-7", "^2 tablets twice daily"}, {"RXE-7", "^take 1 tablet now"}, {"RXE-7", "^1-2 tablets"}, {"RXE-21", "^do not give"},
		{"TQ1-11", "at bedtime"}, {"RXO-7", "^Give with meals"}, {"RXR-5", "^over 8 hours"}, {"NTE-3", "Give now~HOLD if SBP<100"},
	})
}

func TestAMixtureOrPartOfAMessageIsRefused(t *testing.T) {
	f := newFixture(t)
	for _, segment := range []string{"RXC|A|d2|20|mEq", "DSC|1", "ADD|0", "TQ2|1|S|o0", "RXD|1|d1", "RXG|1", "RXA|0", "MRG|p0", "OBR|1"} {
		f.wantRefusal(t, message("d1")+segment, segment[:3])
	}
	refuseEach(t, [][]string{{"MSH-14", "1"}, {"MSH-18", "BIG-5"}, {"RXE-46", "x"}, {"ORC-35", "x"}})
}

func TestAnAmbiguousPatientDrugOrCabinetIsRefused(t *testing.T) {
	refuseEach(t, [][]string{
		{"PID-3", "p1~p2"}, {"PID-3", "p1^^^h1^MR~other"}, {"PID-3", "p1^^^a^MR~p2^^^b^MR"}, {"PID-3", "p1^^^ssa^SS"}, {"PID-3", "p1&2"},
		{"RXE-2", "d1~d2"}, {"RXE-2", "0002143380^^NDC"}, {"ORC-2", "o1~o2"}, {"ORC-2", "o1&2"},
		{"PV1-3", "c1~c2"}, {"PV1-3", "4 EAST"}, {"RXE-8", "c2"}, {"RXE-42", "c2"}, {"RXE-40", "^Corner Pharmacy"},
	})
}

// A daily limit is kept by the patient's id and the drug's code.
func TestNoSpellingOfAPatientOrADrugStartsANewDailyLimit(t *testing.T) {
	f := newFixture(t)
	for _, patient := range []string{"p1^^^h1^MR~123^^^ssa^SS", "123^^^ssa^SS~p1^^^h1^MR", "~p1"} {
		for _, drug := range []string{"0002-1433-80^^NDC", "00002-1433-80^^NDC", "00002143380^^NDC", "0002-1433-80"} {
			f.placed = nil
			if got := f.exchange(t, with("PID-3", patient, "RXE-2", drug)); got != "AA" || f.placed[0].Patient != "p1" || f.placed[0].Drug != "00002143380" {
				t.Errorf("%s, %s: got %s, and placed %v", patient, drug, got, f.placed)
			}
		}
	}
}

func TestAnOrdinaryOrderForOneDoseNowPasses(t *testing.T) {
	for _, text := range []string{
		with("RXE-11", "TAB^Oral Tablet^HL70292"),
		with("RXE-11", "^tablets", "RXE-3", "1.5", "RXE-4", "1.5", "RXE-5", "tab"),
		with("RXE-3", "1", "RXE-5", "g", "RXE-11", "TAB", "RXE-25", "500", "RXE-26", "mg", "RXE-12", "0", "RXE-20", "N", "RXE-42", "c1"),
		with("RXE-3", "1000", "RXE-5", "mg^milligrams^UCUM", "RXE-25", "500", "RXE-26", "mg", "RXE-7", "^Take two tablets by mouth now.~^With food~^Do not crush"),
		with("TQ1-2", "1", "TQ1-3", "Once&once only&HL70335", "TQ1-4", "0830", "TQ1-7", "202701040830", "TQ1-8", "202701040830", "TQ1-9", "S^Stat", "TQ1-14", "1"),
		with("ORC-5", "IP", "ORC-7", "1^ONCE^X1^20270104083000^^S", "RXE-1", "2&TAB^STAT", "ORC-12", "123^Ward^Ada", "RXE-19", `""`),
		with("PV1-36", "30^Still patient", "PV1-44", "20270101", "PV1-45", "20270201"),
		with("AL1-3", "penicillin", "DG1-3", "R52^Pain^I10", "OBX-5", "70", "ZRX-1", "anything", "MSH-18", "8859/1"),
		edit(with("TQ1-3", "ONCE"), "RXE|", "TQ1|1||ONCE\rRXO|d9|4||TAB|||||||4\rRXR|PO\rRXE|", "name|", "name|2"),
	} {
		f := newFixture(t)
		if got := f.exchange(t, text); got != "AA" || f.placed[0].Quantity != 2 || f.placed[0].Drug != "d1" {
			t.Errorf("got %s, and placed %v, for\n%s", got, f.placed, edit(text, "\r", "\n"))
		}
	}
}

func TestMSA3IsLeftEmptyOnceItIsWithdrawn(t *testing.T) {
	f := newFixture(t)
	for version, want := range map[string]string{"2.3": "taken", "2.6": "taken", "2.7": "", "2.7.1": "", "2.8": ""} {
		ack, err := er7.Parse(f.open(t.Context(), f.keeper.Check, f.complete(edit(message("taken"), "2.5.1", version)), false).answer(t.Context()))
		must(t, err)
		if got := ack.All("MSA")[0].Field(3); got != want {
			t.Errorf("MSA-3 of %s is %q, want %q", version, got, want)
		}
	}
}

func TestSeveralItemsWithOnlyADistantEndAreACourse(t *testing.T) {
	const nextWeek = "202701110830"
	refuseEach(t, [][]string{{"TQ1-8", nextWeek, "RXE-10", "14"}})
	for _, text := range []string{with("TQ1-8", nextWeek, "RXE-10", "1"), with("TQ1-8", nextWeek, "TQ1-3", "ONCE"), with("TQ1-8", "202701041230")} {
		if got := newFixture(t).exchange(t, text); got != "AA" {
			t.Errorf("got %s for\n%s", got, edit(text, "\r", "\n"))
		}
	}
}

// A leavingDesk is a replica whose trail is closed.
type leavingDesk struct{ *fakeDesk }

func (leavingDesk) NoteRefusal(err error, _ once.Grant, _ string, _ once.About) error {
	if err == nil {
		return nil
	}
	return once.ErrUnavailable
}

func TestASenderIsNotRefusedWhereTheTrailWouldLackIt(t *testing.T) {
	f := newFixture(t)
	f.service = leavingDesk{}
	for _, text := range []string{edit(message("d1"), "TOKEN", "false"), edit(message("d1"), "cpoe|h1", "cpoe|h2", "^h1^", "^h2^")} {
		if got := f.exchange(t, text); got != "AR :unavailable" {
			t.Errorf("got %s", got)
		}
	}
}
