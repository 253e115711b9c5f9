package hl7

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/engine/subjects"
	"larchfield.example/unidose/once"
	"larchfield.example/unidose/pharmacy"
	"larchfield.example/unidose/pharmacy/pharmacytest"
	"larchfield.example/unidose/pharmacy/settings"
)

func (w *ward) Notify(ctx context.Context, grant once.Grant, hospital string, n pharmacy.Notice, _ time.Duration) (pharmacy.Noticed, error) {
	return w.desk.Notify(ctx, grant, hospital, n, 0)
}

// adt is of 08:31, and takes fields and values as with does.
func adt(event string, fieldsAndValues ...string) string {
	whole := with(append([]string{"MSH-9", "ADT^" + event, "EVN-2", "20270104083100+0000"}, fieldsAndValues...)...)
	return whole[:strings.Index(whole, "ORC")] + whole[strings.Index(whole, "EVN"):]
}

func (w *ward) prescription() *pharmacy.Prescription {
	p, err := pharmacytest.ShowPrescription(et.Hospital, "o1", w.cell.ReadDocket(et.Hospital, pharmacytest.PrescriptionClaim("o1")))
	must(w.t, err)
	return p
}

func (w *ward) linkedTo(patient string) string {
	return strings.Join(w.cell.ReadDocket(et.Hospital, subjects.Claim(patient)).Subject.GetLinked(), " ")
}

// want checks the ACK, and then the status of the prescription o1.
func (w *ward) want(text, wantACK, wantStatus string) {
	w.t.Helper()
	if ack := w.door().exchange(w.t, text); ack != wantACK || w.prescription().Status != wantStatus {
		w.t.Errorf("got %q and %s, want %q and %s, for\n%.900s", ack, w.prescription().Status, wantACK, wantStatus, edit(text, "\r", "\n"))
	}
}

func TestNoADTWithAnotherPatientInMRGGetsAAUnlessItLinksThem(t *testing.T) {
	t.Parallel()
	w, linking := newWard(t), ""
	door := w.door()
	for number := 1; number <= 70; number++ {
		event, patient := fmt.Sprintf("A%02d", number), fmt.Sprint("p", number)
		ack := door.exchange(t, adt(event, "PID-3", patient, "MRG-1", "old-"+patient))
		if isLinked := w.linkedTo(patient) == "old-"+patient; isLinked != (ack == "AA") {
			t.Errorf("%s got %s, and linked %q", event, ack, w.linkedTo(patient))
		} else if isLinked {
			linking += " " + event
		}
	}
	if want := " A18 A30 A34 A36 A39 A40 A46 A47 A48"; linking != want {
		t.Errorf("%s make links, want%s", linking, want)
	}
}

func TestWhichADTsAreRefused(t *testing.T) {
	t.Parallel()
	w := newWard(t)
	door := w.door()
	for _, event := range []string{"A11", "A13", "A37", "A99", "Q22"} {
		door.wantRefusal(t, adt(event), "MSH-9")
	}
	door.wantRefusal(t, adt("A50", "PV1-19", "v2", "MRG-1", "p1", "MRG-5", "v1"), "MRG-5")
	door.wantRefusal(t, adt("A03", "PV1-2", "O"), "PV1-19")
	door.wantRefusal(t, adt("A34", "MRG-3", "account"), "MRG-1")
	for _, text := range []string{adt("A08"), adt("A35", "MRG-1", "p1", "MRG-3", "account"), adt("A24") + "PID|2||p2\r"} {
		w.want(text, "AA", "active")
	}
	if w.linkedTo("p1") != "p2" {
		t.Errorf("p1 is linked to %q", w.linkedTo("p1"))
	}
}

func TestAMergeIsReadWhereTheSiteHasThePatient(t *testing.T) {
	t.Parallel()
	w := newWard(t)
	w.tables.Sites = []settings.Site{{Facility: "h1", Fields: map[string][]string{"patient": {"PID-3(2)"}}}}
	w.door().wantRefusal(t, adt("A40", "PID-3", "e1~m1", "MRG-1", "e2"), "MRG-1")
	if w.want(adt("A40", "PID-3", "e1~m1", "MRG-1", "e2~m2"), "AA", "active"); w.linkedTo("m1") != "m2" {
		t.Errorf("m1 is linked to %q", w.linkedTo("m1"))
	}
}

func TestWhatEachDischargeStops(t *testing.T) {
	t.Parallel()
	running, later := []string{"PV1-19", "stay"}, []string{"PV1-19", "stay", "TQ1-7", "202701050800"}
	for name, c := range map[string]struct {
		terms        []string
		notice, want string
	}{
		"a taper's step":             {later, adt("A03", "PV1-19", "stay"), "stopped"},
		"the next stay's":            {later, adt("A03", "PV1-19", "last"), "active"},
		"a death":                    {later, adt("A03", "PV1-19", "last", "PV1-36", "20"), "stopped"},
		"a death in an update":       {later, adt("A08", "PID-30", "Y"), "stopped"},
		"a filler for a death":       {running, adt("A08", "PID-29", "00000000"), "active"},
		"a filler long past":         {running, adt("A08", "PID-29", "19000101"), "active"},
		"a filler to come":           {running, adt("A08", "PID-29", "99991231"), "active"},
		"a date of death":            {later, adt("A08", "PID-29", "20270104", "PV1-45", "202612010800"), "stopped"},
		"a clinic's visit":           {running, adt("A03", "PV1-2", "O", "PV1-19", "clinic"), "active"},
		"an emergency":               {running, adt("A03", "PV1-2", "E", "PV1-19", "er"), "active"},
		"the clinic's own":           {running, adt("A03", "PV1-2", "O", "PV1-19", "stay"), "stopped"},
		"the clinic's, by account":   {[]string{"PID-18", "a 1"}, adt("A03", "PV1-2", "O", "PV1-19", "v", "PID-18", "a 1"), "stopped"},
		"only by its account":        {[]string{"PV1-19", "er", "PID-18", "a1"}, adt("A03", "PV1-2", "E", "PID-18", "a1"), "stopped"},
		"a shared account":           {[]string{"PV1-19", "stay", "PID-18", "a1"}, adt("A03", "PV1-2", "E", "PV1-19", "er", "PID-18", "a1"), "active"},
		"a death in a merge":         {running, adt("A40", "PID-3", "old~p1", "PID-30", "Y", "MRG-1", "old"), "stopped"},
		"an unknown class":           {running, adt("A03", "PV1-2", "X", "PV1-19", "other"), "stopped"},
		"within its minute":          {[]string{"ORC-9", "20270104083020"}, adt("A03", "PV1-45", "202701040830"), "stopped"},
		"the next stay's, within it": {[]string{"PV1-19", "next", "ORC-9", "20270104083020"}, adt("A03", "PV1-19", "stay", "PV1-45", "202701040830"), "active"},
		"a day, and when recorded":   {running, adt("A03", "PV1-19", "stay", "PV1-45", "20270104"), "stopped"},
		"a line break in a note":     {running, adt("A03") + "OBX|1|TX|||went\nhome\r", "stopped"},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWard(t)
			w.want(course(c.terms...), "AA", "active")
			w.want(c.notice, "AA", c.want)
		})
	}
}

func TestAChangeThatNamesNoVisitKeepsItsPrescriptions(t *testing.T) {
	t.Parallel()
	w := newWard(t)
	w.want(course("PV1-19", "stay"), "AA", "active")
	w.want(course("ORC-1", "XO", "ORC-9", "20270104083030", "RXE-10", "1"), "AA", "active")
	w.want(adt("A03", "PV1-2", "O", "PV1-19", "clinic"), "AA", "active")
}

func TestNoFrameThatHoldsMoreThanOneMessageGetsAAAndItsStopsAreMade(t *testing.T) {
	t.Parallel()
	stop, other := status("DC", "31"), status("DC", "31", "ORC-2", "o9")
	for _, joint := range []string{"", "\n", "\ufeff", "\x1c\r\v"} {
		for _, pair := range [][2]string{{adt("A08"), stop}, {adt("A02"), adt("A03")}, {other, adt("A03")}, {adt("A03"), adt("A08")}, {other, stop}} {
			w := newWard(t)
			w.want(course(), "AA", "active")
			w.want(pair[0]+joint+pair[1], "AE :malformed", "stopped")
		}
	}
	w := newWard(t)
	w.want(strings.TrimSuffix(adt("A08"), "\r")+stop, "AE :malformed", "active")
	w.door().wantRefusal(t, adt("A08")+adt("A03"), "discharge that has no ERR of its own is made")
	if w.want(adt("A40", "MRG-1", "p2")+adt("A40", "MRG-1", "p3"), "AE :malformed", "active"); w.linkedTo("p1") != "" {
		t.Errorf("a refused frame linked %s", w.linkedTo("p1"))
	}
}

func TestADamagedDischargeIsMadeUnlessWhatItReadsIsBroken(t *testing.T) {
	t.Parallel()
	for text, want := range map[string][2]string{
		adt("A03") + "OBX|1|ED|||" + strings.Repeat("x", 100) + "\rDSC|1\r": {"AE :malformed", "stopped"},
		adt("A03", "PID-11", "1 High\nStreet"):                              {"AE :malformed", "stopped"},
		adt("A03", "PID-3", "p1\n0"):                                        {"AE :malformed :malformed", "active"},
	} {
		w := newWard(t)
		w.want(course(), "AA", "active")
		w.want(text, want[0], want[1])
	}
}

func TestADischargeWithNoZoneGetsAAOnlyFromASenderThatKeepsUTC(t *testing.T) {
	t.Parallel()
	zoneless := func(clock string) string { return adt("A03", "MSH-7", "20270104"+clock, "EVN-2", "20270104"+clock) }
	w := newWard(t)
	w.want(course(), "AA", "active")
	w.want(zoneless("033100"), "AR :cannot_tell", "active")
	w.want(zoneless("103100"), "AR :cannot_tell", "active")
	w.tables.Vocabularies[0].TimeZone = "America/New_York"
	w.want(zoneless("033100"), "AA", "stopped")

	w = newWard(t)
	w.want(course(), "AA", "active")
	w.want(zoneless("083100"), "AA", "stopped")
}

func TestANewSitesStopsAreKeptByTheirSenderUntilItIsApplied(t *testing.T) {
	t.Parallel()
	w := newWard(t, namedBy(profile()))
	w.want(course(), "AA", "active")
	w.tables.Sites = []settings.Site{{Facility: "ADMITTING", Hospital: "h1"}}
	w.want(adt("A03", "MSH-4", "ADMITTING"), "AR :cannot_tell", "active")
	w.want(status("DC", "31", "MSH-4", "ADMITTING"), "AR o1:cannot_tell", "active")
	w.cell.Tick(time.Second)
	w.cellDesk.apply(t, w.tables)
	w.want(adt("A03", "MSH-4", "ADMITTING"), "AA", "stopped")
}
