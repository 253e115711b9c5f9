package succession

import (
	"slices"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/wire"
)

const patience, maxStep = 10 * time.Second, 250 * time.Millisecond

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
		v.HearWord(spare, Seating{machines, holders}.Word(spare, Disk{}), 0)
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
	v.Pass(5, 100*time.Millisecond, maxStep, true)
	v.Pass(5, time.Hour, maxStep, false)
	v.Hear(2, time.Hour)
	if got, want := v.Pass(5, 2*time.Hour, maxStep, true), []uint64{350, 250, 350, 350, 0}; !slices.Equal(got, want) {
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
		v.Pass(5, now, maxStep, true)
	}
	wantNext(t, v, reports, nil) // The offer has lapsed.
	v.HearWord("s2", Seating{machines, first}.Word("s2", Disk{}), patience)
	wantNext(t, v, reports, handed(first, 2, "s2", false))
	reports[0].CaughtUp = true
	wantNext(t, v, reports, handed(first, 1, "s1", true))
}

func TestAnOfferUnderOtherHoldersIsNone(t *testing.T) {
	v := vigilOf(nil, "s2")
	v.Learn(handed(nil, 1, "s2", true))
	wantNext(t, v, missing(3, 2), nil)
}

func TestWhatBecomesOfADisk(t *testing.T) {
	saved, last := &wire.Point{Stretch: 7, Index: 10}, &wire.Point{Stretch: 7, Index: 12}
	disk := Disk{Name: 1, Committed: saved, Last: last}
	pending := handed(nil, 1, "s2", false)
	done := handed(pending, 1, "s2", true)
	stamped, restored := Stamped(done, 9, &wire.Point{AtMs: 5}), &wire.Holders{RestoredMs: 1}
	says := func(machine string, holders *wire.Holders, has ...*wire.Point) Hearsay {
		return Hearsay{machine: {Holders: holders, Has: has}}
	}
	for name, test := range map[string]struct {
		machine string
		holders *wire.Holders
		disk    Disk
		heard   Hearsay
		want    Fate
	}{
		"the successor has it":          {"a1", done, disk, says("s2", done, saved), Erase},
		"it is still catching up":       {"a1", pending, disk, says("s2", pending, saved), Keep},
		"it has only caught up":         {"a1", done, disk, says("s2", done), Keep},
		"another machine has it":        {"a1", done, disk, says("a2", done, saved), Keep},
		"it spoke under other holders":  {"a1", done, disk, says("s2", pending, saved), Keep},
		"a stamp came after the disk":   {"a1", stamped, disk, says("s2", stamped, saved), Keep},
		"and the successor has its end": {"a1", stamped, disk, says("s2", stamped, last), Erase},
		"the name was restored":         {"s2", restored, disk, says("a1", restored, saved, last), Keep},
		"the holder's own":              {"s2", done, disk, says("s2", done, saved), Keep},
		"diverged":                      {"a1", done, Disk{Name: 1, Committed: saved, Last: last, Diverged: true}, says("s2", done, saved), Keep},
		"unread":                        {"a1", done, Disk{Name: 1}, says("s2", done, nil), Keep},
		"damaged":                       {"a1", done, Disk{Name: 1, Damaged: true}, nil, SetAside},
		"with no entry":                 {"a1", pending, Disk{Name: 1, Last: &wire.Point{}}, nil, Erase},
		"a copy at another's holder":    {"a1", handed(done, 5, "a1", true), disk, nil, SetAside},
		"the wrong folder":              {"a2", done, disk, says("s2", done, saved), Keep},
	} {
		if got := (Seating{machines, test.holders}).FateOf(test.machine, test.disk, test.heard); got != test.want {
			t.Errorf("%s: its fate is %d, and not %d", name, got, test.want)
		}
	}
}

func TestAStampOutranksTheLostHistoryAndMovesNoName(t *testing.T) {
	kept := handed(&wire.Holders{RestoredMs: 100}, 1, "s2", true)
	lost := handed(handed(kept, 2, "s1", true), 3, "s3", true)
	for _, atMS := range []int64{5, 200} {
		if stamped := Stamped(kept, 9, &wire.Point{AtMs: atMS}); Compare(stamped, lost) <= 0 || (Seating{machines, stamped}).Holder(1) != "s2" {
			t.Errorf("at %d the stamp is {%v}", atMS, stamped)
		}
	}
}

func TestAKeptDiskServesOnlyItsOwnName(t *testing.T) {
	pending := Seating{machines, handed(nil, 1, "s2", false)}
	if restored := (Seating{machines, &wire.Holders{RestoredMs: 1}}); restored.Word("s2", Disk{Name: 1}).Offers || pending.Word("a1", Disk{Name: 1, Diverged: true}).Offers {
		t.Error("a disk is offered after a restore, or though it has diverged")
	}
	v := vigilOf(pending.Holders, "s1")
	v.sinceHandover = patience
	v.HearWord("a1", pending.Word("a1", Disk{Name: 1}), 0)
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

func TestWhoseWordAShimTakes(t *testing.T) {
	old := handed(nil, 1, "s1", true)
	next := handed(old, 2, "s2", false)
	type said map[string]*wire.Holders
	for name, test := range map[string]struct {
		said said
		want *wire.Holders
	}{
		"two spares":                 {said{"s2": next, "s3": next}, old},
		"a replica":                  {said{"a3": next}, old},
		"three machines":             {said{"s2": next, "s3": next, "a1": next}, next},
		"three of each":              {said{"a1": nil, "a2": nil, "a3": nil, "a4": next, "a5": next, "s1": next}, next},
		"five that one knows better": {said{"a1": nil, "a2": nil, "a3": nil, "a4": nil, "a5": nil, "s1": next}, old},
		"a cell on old disks":        {said{"a1": nil, "a2": nil, "a3": nil}, nil},
	} {
		heard := Hearsay{}
		for machine, holders := range test.said {
			heard[machine] = &wire.Word{Holders: holders}
		}
		for range 20 { // A map has no order.
			if got := heard.Attested(old); Compare(got, test.want) != 0 {
				t.Fatalf("from %s, a shim takes {%v}", name, got)
			}
		}
	}
}

func TestThreeLostDisksWaitForAllButOneOfTheSpares(t *testing.T) {
	for want, heard := range map[int][]string{3: nil, 2: {"s1", "a1"}, 0: {"s1", "s2"}} {
		if got := vigilOf(nil, heard...).Awaited(machines, true); len(got) != want {
			t.Errorf("with %v in touch, it waits for %v", heard, got)
		}
	}
	one := handed(nil, 1, "s1", true)
	if got := vigilOf(one, "s3").Awaited(machines, true); !slices.Equal(got, []string{"a1", "s2"}) {
		t.Errorf("with a first machine and a spare silent, it waits for %v", got)
	}
	two := vigilOf(handed(one, 2, "s2", true), "s3")
	if ranOn, restarted := two.Awaited(machines, true), two.Awaited(machines, false); ranOn != nil || len(restarted) != 2 {
		t.Errorf("with two first machines silent, it waits for %v, or for %v after a restart", ranOn, restarted)
	}
}
