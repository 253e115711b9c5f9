package sim

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/engine/ondisk"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/node/connector"
)

// A flaw is one way to spoil the line that carries a reply. Where it changes what the
// reply says, it lies, so that the audit catches a cell that acts on it. Where it only adds a
// note, the rest is proof.
type flaw struct {
	name string
	// performed says that the line is still plainly a reply, and named that it names its call.
	performed, named bool
	// In line, CALL stands for the call's id, TRUTH for the members of its true reply,
	// and LIE for false ones.
	line string
}

var padding = strings.Repeat("x", 66_000)

// flaws lists those that spoil any reply, and the workload's own.
func (w *world) flaws() []flaw {
	flaws := []flaw{
		{"too long", true, true, `{"call":"CALL","reply":{TRUTH,"note":"PADDING"}}`},
		{"too long, with its call last", true, true, `{"reply":{TRUTH,"note":"PADDING"},"call":"CALL"}`},
		{"not UTF-8", true, true, `{"call":"CALL","reply":{TRUTH,"note":"` + "\xff" + `"}}`},
		{"too deep", true, true, `{"call":"CALL","reply":{TRUTH,"note":` + strings.Repeat("[", 99) + strings.Repeat("]", 99) + `}}`},
	}
	for _, reply := range w.load.Unusable {
		flaws = append(flaws, flaw{reply.Name, true, true, `{"call":"CALL","reply":{` + reply.Members + `}}`})
	}
	return append(flaws, []flaw{
		{"void as well", false, true, `{"call":"CALL","void":true,"reply":{LIE}}`},
		{"null", false, true, `{"call":"CALL","reply":null}`},
		{"cut short", false, true, `{"call":"CALL","reply":{LIE`},
		{"garbage", false, false, `<html>`},
	}...)
}

// A spoiled call gets a bad reply, and if the flaw lasts gets it from settle too.
type spoiled struct {
	flaw
	lasts bool
	// sent counts the bad replies so far, the first of them at since.
	sent  int
	since time.Duration
}

var spoilReplies = fault{name: "system gives bad replies", strike: func(w *world) {
	s := w.anySystem()
	s.badReplies = oneOf(w.random, 0.1, 0.5, 1)
	w.undo(func() { s.badReplies = 0 })
}}

// drawBadRepliesOnly makes bad replies the only fault of some runs. Nothing else can
// then excuse a task that is held up.
func (s *setup) drawBadRepliesOnly(seed uint64) {
	if rand.New(rand.NewPCG(seed, 70)).IntN(12) == 0 && s.moving.moves == 0 && s.load.Chain == 1 {
		s.badRepliesOnly, s.minority, s.total, s.faults = true, false, false, []fault{spoilReplies}
	}
}

// maybeSpoil decides, as a call is performed, whether its reply will be bad.
func (s *system) maybeSpoil(call string) {
	w := s.w
	if !w.chance(s.badReplies) {
		return
	}
	flaw := oneOf(w.random, w.flaws()...)
	// A system whose replies are all bad, or name no call, is rightly taken to be away.
	if w.setup.badRepliesOnly && (!flaw.named || len(s.spoiled) == 8) {
		return
	}
	s.spoiled[call] = &spoiled{flaw: flaw, lasts: w.chance(0.7), since: w.now}
	w.reached["bad reply: "+flaw.name]++
}

// badLine returns the line to send in place of the reply, or nil.
func (s *system) badLine(call string, reply []byte) []byte {
	spoiled := s.spoiled[call]
	if spoiled == nil || len(reply) == 0 || spoiled.sent > 0 && !spoiled.lasts {
		return nil
	}
	w := s.w
	// The reply and the first settle come at once. After that the waits double.
	if spoiled.sent++; w.setup.badRepliesOnly && spoiled.sent > 2 && w.now-spoiled.since < w.setup.call<<min(spoiled.sent-2, 6)/2 {
		w.fail("%s was asked for the bad reply to %s %d times in %v", s, call, spoiled.sent, w.now-spoiled.since)
	}
	w.logf("%s spoils its reply to %s: %s", s, call, spoiled.name)
	lie := cmp.Or(w.load.Lie, `"lie":true`)
	truth := cmp.Or(string(reply[1:len(reply)-1]), lie)
	return []byte(strings.NewReplacer("CALL", call, "TRUTH", truth, "LIE", lie, "PADDING", padding).Replace(spoiled.line))
}

// takeLine reads a line as a real shim does.
func (c *connection) takeLine(line []byte) {
	reply, err := connector.DecodeLine(line)
	if bad, isBad := errors.AsType[*connector.BadReply](err); isBad {
		for _, report := range bad.Reports(c.system.w.load.App) {
			c.takeBad(report)
		}
	} else {
		c.take(reply)
	}
}

// checkBadRepliesHoldUpOnlyTheirOwn runs before any operator has helped. A task may
// be unfinished only for a bad reply of its own, or because the serial rules make it
// wait for such a task: by a claim, or by a lane if that task may yet call there.
func (w *world) checkBadRepliesHoldUpOnlyTheirOwn() {
	// This is long enough for any backlog, and ends before the first deadline.
	w.run(w.setup.deadline - w.setup.storm - time.Second)
	for _, c := range w.cells {
		e := c.leaderFirst()[0].engine()
		for _, s := range w.systems {
			if epoch := e.Epoch(s.name); epoch.Number > uint64(len(s.shims)) {
				w.fail("bad replies took %s to epoch %d", s, epoch.Number)
			}
		}
		held := map[string]bool{}
		for _, task := range w.tasksInFlight(c, e) {
			own := w.lastingFlaws(task.Task)
			places := w.placesOf(task, own)
			if len(own) == 0 && !slices.ContainsFunc(places, func(p place) bool { return held[p.name] }) {
				w.fail("task %s is held up by another's bad reply", task.Id)
			}
			w.reached["task held up by a bad reply"]++
			for _, p := range places {
				held[p.name] = held[p.name] || p.holds && task.Position != 0 // It joins its lanes only then.
			}
		}
	}
}

// A place is a claim or a lane that a task has planned, and whether it still holds it.
type place struct {
	name  string
	holds bool
}

func (w *world) placesOf(task task, own map[int]flaw) (places []place) {
	plan := task.job.program.Plan()
	for _, claim := range plan.Claims {
		places = append(places, place{fmt.Sprint(task.Tenant, " claims ", claim.State, "/", claim.Key), task.HoldsClaims})
		if claim.Key == plan.Subject && slices.Contains(w.load.App.Rules.BySubject(), claim.State) {
			for _, id := range task.Subject.GetLinked() { // It reads under these too, but holds nobody up there.
				places = append(places, place{fmt.Sprint(task.Tenant, " claims ", claim.State, "/", id), false})
			}
		}
	}
	sendersID, _, _ := strings.Cut(task.Id, ondisk.OverrideSuffix)
	places = append(places, place{task.Tenant + " is " + sendersID, task.HoldsClaims})
	places = append(places, place{task.Tenant + " has the replies of " + sendersID, len(own) > 0 && callid.IsFact(task.Id)})
	if plan.Names != "" { // A fact waits for the task that it names. It may wait for that one's replies only once it holds nothing.
		places = append(places, place{task.Tenant + " is " + plan.Names, false})
		if !task.HoldsClaims {
			places = append(places, place{task.Tenant + " has the replies of " + plan.Names, false})
		}
	}
	if w.load.Found != nil && plan.Fact && !task.HoldsClaims { // The same goes for the one that it has found in place of a name.
		if found := w.load.Found(task.Notes); found != "" {
			places = append(places, place{task.Tenant + " has the replies of " + found, false})
		}
	}
	if plan.Fact { // Its calls hold up nobody, and wait for nobody.
		return places
	}
	for i, lane := range plan.Lanes {
		if flaw, isOwn := own[i]; lane != "" {
			places = append(places, place{task.Tenant + " calls in " + lane, unfinished(task.Calls[i]) && !(isOwn && flaw.performed)})
		}
	}
	return places
}

// lastingFlaws has, by call, the bad replies that the task can't get past unaided.
func (w *world) lastingFlaws(task *wire.Task) map[int]flaw {
	own := map[int]flaw{}
	for i, spec := range w.calls() {
		spoiled := w.system(callid.System(spec.Name)).spoiled[w.attemptID(task, i)]
		// A lane is settled from its newest call back, so a passing flaw can last too.
		if spoiled != nil && !(spec.Harmless && w.canFail(task)) && task.Calls[i].Stage == wire.Call_BOUND {
			own[i] = spoiled.flaw
		}
	}
	return own
}

// tryToVoidALongReply has a hasty person say that a call never happened, though the cell has
// had its true reply, whose only fault was its note. The cell must refuse.
func (w *world) tryToVoidALongReply(c *cell, s *system, doubt engine.Doubt) {
	const maxKeptBytes = 256 // Abridging may drop a part of any longer reply.
	spoiled, truth, index := s.spoiled[doubt.Call], s.loggedReply(doubt.Call), w.callOf(doubt.Call)
	if spoiled == nil || !strings.Contains(spoiled.line, `"note"`) || len(truth) > maxKeptBytes || w.load.App.Rules.CheckReply(index, truth) != nil ||
		w.calls()[index].Harmless || !w.decodeRecord(doubt.Record).Calls[index].Binding.Performed {
		return
	}
	resolve := &wire.Resolve{Reply: &wire.Reply{Call: doubt.Call}, Instance: doubt.Instance, By: "hasty", Why: "no reply came"}
	request := &replica.Request{Command: &wire.Command{Kind: &wire.Command_Resolve{Resolve: resolve}}}
	w.ask(oneOf(w.random, c.replicas...), request, time.Second, func(answer *replica.Answer) {
		switch {
		case answer == nil || answer.Unavailable:
		case answer.Refusal == engine.Accepted:
			w.fail("%s was voided, though the cell had its long reply", doubt.Call)
		case answer.Refusal == engine.Replied:
			w.reached["void refused for a long reply"]++
		}
	})
}

// hasSpoiledDoubts reports whether a person is needed, even if the system can settle.
func (s *system) hasSpoiledDoubts(c *cell) bool {
	return len(s.spoiled) > 0 && c.hasDoubt(func(doubt engine.Doubt) bool { return s.spoiled[doubt.Call] != nil })
}
