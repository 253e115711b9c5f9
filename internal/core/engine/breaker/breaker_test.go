package breaker_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"larchfield.example/unidose/internal/core/engine/breaker"
	"larchfield.example/unidose/internal/core/wire"
)

// A rig is a breaker with the least of an engine around it. A call may take 30 ticks.
type rig struct {
	breaker.Breaker
	now breaker.Time
	// out has the ticks at which the calls that are out were sent.
	out []uint64
}

// step does that many of a thing, or does it with that number.
func (r *rig) step(verb string, n uint64) bool {
	once := map[string]func(){
		"refuse": func() { r.Refuse("h1", r.now.Tick+n) },
		"demand": func() { r.DemandOfProbes(int64(n)) },
	}
	repeated := map[string]func(){
		"tick":   r.tick,
		"reply":  r.reply,
		"stake":  func() { r.Stake(r.now.Tick) },
		"offer":  func() { r.OfferPlace(r.now.Tick) },
		"send":   func() { r.Sent(r.now.Tick); r.out = append(r.out, r.now.Tick) },
		"forget": func() { r.Forget(r.out[0]); r.out = r.out[1:] },
		"bad":    func() { r.BadReply() },
		"ask":    func() { r.Asked(r.now.Tick) },
		"defer":  func() { r.SentDeferredProbe(r.now.Tick) },
	}
	if do := once[verb]; do != nil {
		do()
		return true
	}
	for i := uint64(0); repeated[verb] != nil && i < max(n, 1); i++ {
		repeated[verb]()
	}
	return repeated[verb] != nil
}

func (r *rig) tick() {
	r.now.Tick++
	if r.Tick(r.now.Tick); r.IsSilent(r.now, slices.Values(r.out)) {
		r.Lose(r.now.Tick)
		r.Trip()
	}
}

func (r *rig) reply() {
	r.GoodReply()
	r.Recover(r.now.Tick)
	r.TimeReply(r.now.Tick-r.out[0], false)
	r.PaceDrain(r.now, r.out[0], 0)
	r.out = r.out[1:]
}

func (r *rig) facts() map[string]any {
	return map[string]any{
		"state": map[bool]string{false: "healthy", true: "away"}[r.OnProbation()], "may-stake": r.MayStake(), "broken": r.IsBroken(),
		"patience": r.Patience(r.now), "gap-over": r.GapIsOver(r.now.Tick), "may-ask": r.MayAskEarly(r.now, 1),
		"needs": r.ProbeNeedsMS(), "window": r.DrainWindow(),
		"refusals": r.Refusals("h1"), "rests": r.Rests("h1", r.now.Tick), "kept": r.KeepsPlaceFrom(r.Refusals("h1"), r.now.Tick),
	}
}

// A script's line is steps, such as "tick 3", and what must then hold, such as "state=away". A blank line starts a new breaker.
func TestScripts(t *testing.T) {
	files, _ := filepath.Glob("testdata/*.txt")
	if len(files) == 0 {
		t.Fatal("there are no scripts")
	}
	for _, file := range files {
		script, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		var r *rig
		for i, line := range strings.Split("\n"+string(script), "\n") {
			if line == "" {
				r = &rig{Breaker: breaker.Over(&wire.SystemHealth{}), now: breaker.Time{Tick: 100, Call: 30}}
			} else if line[0] != '#' {
				r.play(t, fmt.Sprint(file, ":", i), line)
			}
		}
	}
}

func (r *rig) play(t *testing.T, place, line string) {
	for step := range strings.SplitSeq(line, ", ") {
		verb, count, _ := strings.Cut(step, " ")
		n, _ := strconv.ParseUint(count, 10, 64)
		if name, want, isCheck := strings.Cut(step, "="); !isCheck && !r.step(verb, n) {
			t.Fatalf("%s: unknown step %q", place, step)
		} else if got := fmt.Sprint(r.facts()[name]); isCheck && got != want {
			t.Errorf("%s: %s is %s, want %s", place, name, got, want)
		}
	}
}
