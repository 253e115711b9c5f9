package succession

import (
	"slices"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/wire"
)

const patience = 10 * time.Second

var machines = []Machine{{"a1", "z1"}, {"a2", "z1"}, {"a3", "z2"}, {"a4", "z2"}, {"a5", "z3"}, {"s1", "z3"}, {"s2", "z4"}, {"s3", "z2"}}

func handed(to *wire.Holders, id uint64, machine string, caughtUp bool) *wire.Holders {
	return Seating{machines, to}.with(id, &wire.Holder{Machine: machine, CaughtUp: caughtUp})
}

// missing is what that many replicas say, if those names have been silent for long.
func missing(by int, ids ...uint64) (reports [size]Report) {
	for i := range by {
		silences := make([]uint64, size)
		for _, id := range ids {
			silences[id-1] = uint64(patience.Milliseconds())
		}
		reports[size-1-i].SilencesMS = silences
	}
	return reports
}

func vigilOf(holders *wire.Holders, spares ...string) *Vigil {
	v := &Vigil{}
	v.Learn(holders)
	for _, spare := range spares {
		v.HearWord(spare, Seating{machines, holders}.Word(spare, 0), 0)
	}
	return v
}

func wantNext(t *testing.T, v *Vigil, reports [size]Report, want *wire.Holders) {
	t.Helper()
	if got := v.Next(machines, reports, patience); Compare(got, want) != 0 {
		t.Errorf("got {%v}, want {%v}", got, want)
	}
}

func TestANameGoesOnlyWhenThreeMissItAndNoneHearsIt(t *testing.T) {
	v := vigilOf(nil, "s1", "s2")
	wantNext(t, v, missing(3, 1), handed(nil, 1, "s2", false))
	wantNext(t, v, missing(2, 1), nil)
	heard := missing(4, 1)
	heard[1].SilencesMS[0], heard[1].Heard = 30, []uint64{1}
	wantNext(t, v, heard, nil)
	heard[1].SilencesMS = nil // That one does not serve.
	wantNext(t, v, heard, nil)
	heard[1] = Report{SilencesMS: []uint64{2000, 0, 0, 0, 0}} // It has restarted.
	wantNext(t, v, heard, handed(nil, 1, "s2", false))
}

func TestANameCountsAsHeardForTheWholeWait(t *testing.T) {
	v := &Vigil{}
	v.Hear(2, time.Second)
	for now, want := range map[time.Duration][]uint64{time.Second: {2, 5}, time.Second + patience - 1: {2, 5}, time.Second + patience: {5}} {
		if got := v.Heard(5, now, patience); !slices.Equal(got, want) {
			t.Errorf("at %v it has heard %v, want %v", now, got, want)
		}
	}
}

func TestOnlyTimeInWhichTheCellRanCountsAsSilence(t *testing.T) {
	v := &Vigil{}
	v.Pass(5, 100*time.Millisecond, true)
	v.Pass(5, time.Hour, false)
	v.Hear(2, time.Hour)
	if got, want := v.Pass(5, 2*time.Hour, true), []uint64{350, 250, 350, 350, 0}; !slices.Equal(got, want) {
		t.Errorf("after an outage and a pause the silences are %v, want %v", got, want)
	}
}

func TestNoZoneGetsAThirdName(t *testing.T) {
	first := handed(nil, 1, "s1", true)
	v := vigilOf(first, "s3")
	wantNext(t, v, missing(3, 2), nil)
	wantNext(t, v, missing(3, 2, 3), handed(first, 3, "s3", false))
	if full, none := v.Obstacle(machines, 2), vigilOf(first).Obstacle(machines, 2); full != FullZones || none != NoSpare {
		t.Errorf("the obstacles are %q and %q", full, none)
	}
}

func TestNamesGoOneAtATimeUnlessOneDragsOn(t *testing.T) {
	first := handed(nil, 1, "s1", false)
	v, reports := vigilOf(first, "s2"), missing(3, 2)
	wantNext(t, v, reports, nil)
	for now := time.Duration(0); now <= patience; now += maxStep {
		v.Pass(5, now, true)
	}
	wantNext(t, v, reports, nil) // The offer has lapsed.
	v.HearWord("s2", Seating{machines, first}.Word("s2", 0), patience)
	wantNext(t, v, reports, handed(first, 2, "s2", false))
	reports[0].CaughtUp = true
	wantNext(t, v, reports, handed(first, 1, "s1", true))
}

func TestAnOfferUnderOtherHoldersIsNone(t *testing.T) {
	v := vigilOf(nil, "s2")
	v.Learn(handed(nil, 1, "s2", true))
	wantNext(t, v, missing(3, 2), nil)
}

func TestADiskIsKeptUntilASuccessorHasCaughtUpAndServesOnlyItsOwnName(t *testing.T) {
	pending := Seating{machines, handed(nil, 1, "s2", false)}
	done, restored := Seating{machines, handed(pending.Holders, 1, "s2", true)}, Seating{machines, &wire.Holders{RestoredMs: 1}}
	if pending.MayErase("a1", 1) || !done.MayErase("a1", 1) || done.MayErase("s2", 1) || restored.MayErase("s2", 1) || restored.Word("s2", 1).Offers {
		t.Error("a disk is erased too soon, never, or is offered after a restore")
	}
	v := vigilOf(pending.Holders, "s1")
	v.sinceHandover = patience
	v.HearWord("a1", pending.Word("a1", 1), 0)
	wantNext(t, v, missing(3, 1), handed(pending.Holders, 1, "a1", false))
	wantNext(t, v, missing(3, 2), handed(pending.Holders, 2, "s1", false))
}

func TestAMessageCountsOnlyIfBothEndsAgreeOnItsName(t *testing.T) {
	s := Seating{machines, handed(handed(nil, 1, "s2", true), 5, "a1", true)}
	for _, test := range []struct {
		machine     string
		alias, want uint64
	}{{"a2", 0, 2}, {"s2", 1, 1}, {"a1", 5, 5}, {"a1", 0, 0}, {"a5", 0, 0}, {"s2", 2, 0}, {"s1", 1, 0}, {"s1", 0, 0}, {"a2", 1, 0}} {
		if got := s.Admit(test.machine, test.alias); got != test.want {
			t.Errorf("%+v counts as %d", test, got)
		}
	}
}

func TestWhoseWordIsTaken(t *testing.T) {
	old := handed(nil, 1, "s1", true)
	next := handed(old, 2, "s2", false)
	for name, test := range map[string]struct {
		heard              Hearsay
		attested, believed *wire.Holders
	}{
		"two spares":          {Hearsay{"s2": next, "s3": next}, old, old},
		"a replica":           {Hearsay{"a3": next}, old, next},
		"three machines":      {Hearsay{"s2": next, "s3": next, "a1": next}, next, next},
		"three that are late": {Hearsay{"a1": nil, "a2": nil, "a3": nil}, nil, old},
		"three of each":       {Hearsay{"a1": nil, "a2": nil, "a3": nil, "a4": next, "a5": next, "s1": next}, next, next},
		"five blank disks":    {Hearsay{"a1": nil, "a2": nil, "a3": nil, "a4": nil, "a5": nil, "s1": next}, nil, nil},
	} {
		for range 20 { // A map has no order.
			attested, believed := test.heard.Attested(old), test.heard.Believed(Seating{machines, old})
			if Compare(attested, test.attested) != 0 || Compare(believed, test.believed) != 0 {
				t.Fatalf("from %s, a shim takes {%v} and a machine {%v}", name, attested, believed)
			}
		}
	}
}
