package console

import (
	"strings"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/node/health"
	"larchfield.example/unidose/pharmacy/pharmacytest"
)

func TestAFailureIsItsOwnHospitalsUnlessTheReplicaCannotTell(t *testing.T) {
	c := et.New(t)
	began := c.NowMS()
	c.Close("formulary")
	c.Offer(c.Order("o1", "ann", "d1"))
	for c.InFlight() > 0 {
		c.Tick(time.Second)
	}
	saved, _ := c.Save()
	restarted := must(engine.Restore(c.Cell(), pharmacytest.Rules, c.Disk, saved))
	for i, view := range []struct {
		failures       engine.Failures
		hospital, want string
	}{
		{c.FailuresAfter(began), et.Hospital, "own"},
		{c.FailuresAfter(began), "another", "others"},
		{c.FailuresAfter(c.NowMS()), et.Hospital, "others"},
		{restarted.FailuresAfter(began), et.Hospital, ""},
	} {
		if got := whose(view.failures, func(hospital string) bool { return hospital == view.hospital }); got != view.want {
			t.Errorf("view %d gives %q, want %q", i, got, view.want)
		}
	}
}

func TestOtherHospitalsFailuresRaiseNoBanner(t *testing.T) {
	for failures, want := range map[string][2]bool{"own": {true, false}, "others": {false, false}, "": {true, true}} {
		report := &health.Report{Serving: true, Ends: health.Ends{Failed: 1, FailedReason: "blocked", FailedLately: true}}
		banner := pageFor(t, "#incidents", "#banner", map[string]any{"data/cell": overview{Report: report, User: user{Failures: failures}}})
		if got := [2]bool{strings.Contains(banner, "have failed"), strings.Contains(banner, "may be other")}; got != want {
			t.Errorf("for %q the banner is %q", failures, banner)
		}
	}
}
