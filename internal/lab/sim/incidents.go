package sim

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/lab/history"
	"larchfield.example/unidose/pharmacy"
)

// These checks work out from the systems' logs which guesses were wrong, and share no
// code with the cell's own comparison.

// An account is what a person or a system says of a call.
type account struct {
	performed bool
	Released  bool `json:"released"`
	Remaining *int `json:"remaining"`
	Entry     *int `json:"entry"`
}

func readAccount(reply []byte) (a account) {
	a.performed = json.Unmarshal(reply, &a) == nil
	return a
}

func (a account) contradicts(b account) bool {
	differ := func(x, y *int) bool { return x != nil && y != nil && *x != *y }
	return a.performed != b.performed || a.Released != b.Released || differ(a.Remaining, b.Remaining) || differ(a.Entry, b.Entry)
}

// A hearing is one incarnation of a shim that took a call's reply or void from its system.
type hearing struct {
	shim        *shimNode
	incarnation int
}

// A guess is one that took effect.
type guess struct {
	said account
	// wrong says that the system's log contradicts it.
	wrong bool
}

// checkIncidents reports whether any guess took effect. The audit can't judge such a run.
func (w *world) checkIncidents() (guessed bool) {
	if w.setup.guessing {
		for _, send := range w.withheld {
			send()
		}
		w.run(maxFault + w.setup.call + 3*time.Second) // For the last replies, and their relays.
		w.demandRest()
	}
	guesses := w.guesses()
	w.demandIncidents(guesses, func(call string) bool {
		// A shim that has not crashed since must have got it through.
		return slices.ContainsFunc(w.hearings[call], func(h hearing) bool { return h.incarnation == h.shim.incarnation })
	})
	if len(guesses) == 0 {
		return false
	}
	for range 2 {
		for _, call := range slices.Sorted(maps.Keys(guesses)) {
			w.showLog(call)
		}
		w.demandRest()
	}
	w.demandIncidents(guesses, func(string) bool { return true })
	w.demandMoves()
	w.demandIncidents(guesses, func(string) bool { return true })
	return true
}

func (w *world) guesses() map[string]guess {
	guesses := map[string]guess{}
	for _, o := range w.orders {
		if !w.setup.guessing || o.record == nil {
			continue
		}
		for _, resolution := range o.record.Resolutions {
			if resolution.By == guesser {
				said, logged := readAccount([]byte(resolution.Why)), w.logged(resolution.Call)
				guesses[resolution.Call] = guess{said, logged != nil && said.contradicts(readAccount(logged.Reply))}
			}
		}
	}
	return guesses
}

// logged returns the first line that a system has of the call, or nil.
func (w *world) logged(call string) *history.Action {
	_, _, name := engine.ParseCall(call)
	log := w.system(name).log
	if i := slices.IndexFunc(log, func(action history.Action) bool { return action.Call == call }); i >= 0 {
		return &log[i]
	}
	return nil
}

// showLog does for one call what reconcile does.
func (w *world) showLog(call string) {
	logged := w.logged(call)
	if logged == nil {
		return
	}
	evidence := &wire.Evidence{Call: call, Void: logged.Reply == nil, By: "operator"}
	if logged.Reply != nil {
		evidence.Replies = [][]byte{logged.Reply}
	}
	hospital, _, _ := engine.ParseCall(call)
	request := &replica.Request{Command: &wire.Command{Kind: &wire.Command_Evidence{Evidence: evidence}}}
	w.ask(oneOf(w.random, w.homeOf(hospital).replicas...), request, time.Second, func(answer *replica.Answer) {
		if answer == nil || answer.Unavailable {
			w.showLog(call)
		}
	})
}

// furthest returns the engine of the cell's most advanced replica.
func (c *cell) furthest() *engine.Engine {
	return slices.MaxFunc(c.replicas, func(a, b *replicaNode) int { return cmp.Compare(a.status().Applied, b.status().Applied) }).core.Engine()
}

// demandIncidents wants one, in its hospital's cell, for each wrong guess that is proven,
// and none anywhere for anything but a wrong guess.
func (w *world) demandIncidents(guesses map[string]guess, proven func(call string) bool) {
	if w.err != nil {
		return
	}
	raised := map[string]int{}
	for _, c := range w.cells {
		e := c.furthest()
		for _, incident := range e.Incidents() {
			if !guesses[incident.Call].wrong {
				w.fail("cell %s has the incident %s, though nobody was wrong", c.name, incident.Id)
			}
			if hospital, _, _ := engine.ParseCall(incident.Call); w.homeOf(hospital) == c {
				raised[incident.Call]++
			}
			w.countIncident(incident)
		}
	}
	for _, call := range slices.Sorted(maps.Keys(guesses)) {
		if guesses[call].wrong && proven(call) && raised[call] != 1 {
			w.fail("the wrong guess at %s has %d incidents", call, raised[call])
		}
	}
	if len(guesses) > 0 {
		w.demandDosesCharted(guesses, raised)
	}
}

// homeOf is soleOwner, also for a world in which nothing moves and every cell would serve any hospital.
func (w *world) homeOf(hospital string) *cell {
	if w.setup.moving.moves > 0 {
		return w.soleOwner(hospital)
	}
	return w.orders[slices.IndexFunc(w.orders, func(o *order) bool { return o.Hospital == hospital })].cell
}

func (w *world) countIncident(incident *wire.Incident) {
	if w.counted[incident.Id] && !incident.Stray {
		return
	}
	w.counted[incident.Id] = true
	w.reached["incident: "+incident.Kind]++
	for what, happened := range map[string]bool{
		"in time to stop the next attempt": incident.Taken, "after a move": incident.Stray, "from an action log": incident.Reporter != "",
	} {
		if happened {
			w.reached["incident "+what]++
		}
	}
}

// demandDosesCharted wants each patient's chart to have one dose for each release that the
// cell has heard of, or was wrongly told of.
func (w *world) demandDosesCharted(guesses map[string]guess, raised map[string]int) {
	doses := map[string]int{}
	for _, action := range w.system("cabinet").log {
		guess, guessed := guesses[action.Call]
		if _, id, _ := engine.ParseCall(action.Call); readAccount(action.Reply).Released && (!guessed || !guess.said.Released && raised[action.Call] > 0) {
			doses[id]++
		}
	}
	for call, guess := range guesses {
		if _, id, _ := engine.ParseCall(call); guess.said.Released {
			doses[id]++
		}
	}
	for _, o := range w.orders {
		if o.record == nil {
			continue
		}
		e := w.homeOf(o.Hospital).furthest()
		others := func(dose pharmacy.Dose) bool { return dose.OrderID != o.OrderID }
		if charted := slices.DeleteFunc(w.dosesOf(e, o, e.LastPosition()).Doses, others); len(charted) != doses[o.OrderID] {
			w.fail("order %s has %d doses on its patient's chart, and should have %d", o.OrderID, len(charted), doses[o.OrderID])
		}
	}
}

// checkProofStopsAttempts fails if a call that is known to have been performed waits to be made again.
func (r *replicaNode) checkProofStopsAttempts() {
	e := r.core.Engine()
	if !r.w.setup.guessing || e.OpenIncidents() == 0 {
		return
	}
	for _, incident := range e.Incidents() {
		hospital, id, system := engine.ParseCall(incident.Call)
		timeline, _ := pharmacy.DecodeTimeline(e.Record(hospital, id))
		waits := func(step pharmacy.Step) bool { return step.System == system && step.Stage == pharmacy.Waiting }
		if slices.ContainsFunc(timeline.Steps, waits) {
			r.w.fail("%s would make %s again, in spite of %s", r, id, incident.Id)
		}
	}
}
