package sim

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/outside"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
)

// These checks work out from the systems' logs which guesses were wrong, and share no
// code with the cell's own comparison.

// A hearing is one incarnation of a shim that took a call's reply or void from its system.
type hearing struct {
	shim        *shimNode
	incarnation int
	reply       []byte
}

// stands reports whether the shim has not crashed since, and so must have got it through.
func (h hearing) stands() bool { return h.incarnation == h.shim.incarnation }

// A guess is one that took effect.
type guess struct {
	said []byte
	// wrong says that the system's log contradicts it.
	wrong bool
	// unprovenVoid says that its voids may be another controller's, so that of those only the log is proof.
	unprovenVoid bool
}

// checkIncidents returns the tenants at which a wrong guess or a made-up reply took effect,
// or a call was performed twice. The audit can't judge those.
func (w *world) checkIncidents() (excused map[string]bool) {
	if w.setup.guessing || w.setup.retrying {
		for _, send := range w.withheld {
			send()
		}
		w.run(maxFault + w.setup.call + 3*time.Second) // For the last replies, and their relays.
		w.demandRest()
	}
	guesses := w.guesses()
	w.demandIncidents(guesses, func(call string) bool {
		proves := func(h hearing) bool { return h.stands() && (h.reply != nil || !guesses[call].unprovenVoid) }
		return slices.ContainsFunc(w.hearings[call], proves)
	})
	w.demandRepeats()
	misled := slices.Clone(w.retried)
	for call, g := range guesses {
		if g.wrong || len(g.said) > 0 {
			misled = append(misled, call)
		}
	}
	excused = map[string]bool{}
	for _, call := range misled {
		tenant, _, _ := callid.Parse(call)
		excused[tenant] = true
	}
	if len(guesses) == 0 {
		return excused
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
	return excused
}

func (w *world) guesses() map[string]guess {
	guesses := map[string]guess{}
	for _, j := range w.jobs {
		if !w.setup.guessing || j.record == nil {
			continue
		}
		for _, resolution := range j.record.Resolutions {
			if resolution.By == guesser {
				said, logged := []byte(resolution.Why), w.logged(resolution.Reply.Call)
				unproven := slices.ContainsFunc(j.record.Settled, func(s *wire.Settled) bool { return s.Call == resolution.Reply.Call && s.UnprovenVoid })
				guesses[resolution.Reply.Call] = guess{said, logged != nil && w.load.Guessing.Contradict(said, logged.Reply), unproven && w.mayGiveUnprovenVoid(resolution.Reply.Call)}
			}
		}
	}
	return guesses
}

// logged returns the first line that a system has of the call, or nil.
func (w *world) logged(call string) *outside.Action {
	_, _, name := callid.Parse(call)
	log := w.system(name).log
	if i := slices.IndexFunc(log, func(action outside.Action) bool { return action.Call == call }); i >= 0 {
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
	tenant, _, system := callid.Parse(call)
	evidence.Instance = w.system(system).instanceCalled(call).name
	request := &replica.Request{Command: &wire.Command{Kind: &wire.Command_Evidence{Evidence: evidence}}}
	w.ask(oneOf(w.random, w.homeOf(tenant).replicas...), request, time.Second, func(answer *replica.Answer) {
		if answer == nil || answer.Unavailable {
			w.showLog(call)
		}
	})
}

// furthest returns the engine of the cell's most advanced replica.
func (c *cell) furthest() *engine.Engine {
	return slices.MaxFunc(c.replicas, func(a, b *replicaNode) int { return cmp.Compare(a.status().Applied, b.status().Applied) }).engine()
}

// demandIncidents wants one, in its tenant's cell, for each wrong guess that is proven,
// and none anywhere for anything but a wrong guess or a retry.
func (w *world) demandIncidents(guesses map[string]guess, proven func(call string) bool) {
	if w.err != nil {
		return
	}
	raised := map[string]int{}
	for _, c := range w.cells {
		e := c.furthest()
		for _, incident := range e.Incidents() {
			if incident.Raised && callid.IsOfFact(incident.Call) {
				continue
			}
			if !guesses[incident.Call].wrong && !slices.Contains(w.retried, incident.Call) {
				w.fail("cell %s has the incident %s, though nobody was wrong", c.name, incident.Id)
			}
			if tenant, _, _ := callid.Parse(incident.Call); w.homeOf(tenant) == c {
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
	w.demandRaised()
	if len(guesses) > 0 {
		w.demandEntries(guesses, raised)
	}
}

// demandRaised wants, in its tenant's cell, just the incidents that each task's rules have raised.
func (w *world) demandRaised() {
	for _, j := range w.jobs {
		if !j.isFact() || j.record == nil || j.record.EndedMs == 0 || w.setup.restore {
			continue
		}
		var kinds []string
		for _, incident := range w.homeOf(j.Tenant).furthest().IncidentsOf(j.Tenant, j.ID) {
			if incident.Raised {
				kinds = append(kinds, incident.Kind)
				w.reached["rules raised "+incident.Kind]++
			}
		}
		if !slices.Equal(slices.Sorted(slices.Values(kinds)), slices.Sorted(slices.Values(j.record.Raised))) {
			w.fail("%s/%s has raised %v, and its cell has %v", j.Tenant, j.ID, j.record.Raised, kinds)
		}
	}
}

// homeOf is soleOwner, also for a world in which nothing moves and every cell would serve any tenant.
func (w *world) homeOf(tenant string) *cell {
	if w.setup.moving.moves > 0 {
		return w.soleOwner(tenant)
	}
	return w.firstHome(tenant)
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

// demandEntries wants the histories to have one entry for each decisive call that adds
// one, and that the cell has heard of or was wrongly told of.
func (w *world) demandEntries(guesses map[string]guess, raised map[string]int) {
	adds, wanted := w.load.Guessing.AddsEntry, map[string]int{}
	for _, action := range w.decisiveSystem().log {
		guess, guessed := guesses[action.Call]
		if _, id, _ := callid.Parse(action.Call); adds(action.Reply) && (!guessed || !adds(guess.said) && raised[action.Call] > 0) {
			wanted[id]++
		}
	}
	for call, guess := range guesses {
		if _, id, _ := callid.Parse(call); adds(guess.said) {
			wanted[id]++
		}
	}
	for _, j := range w.jobs {
		if j.record == nil {
			continue
		}
		if added, err := w.load.Guessing.Entries(w.homeOf(j.Tenant).furthest(), j.Request); err != nil {
			w.fail("%v", err)
		} else if added != wanted[j.ID] {
			w.fail("task %s has %d entries in its history, and should have %d", j.ID, added, wanted[j.ID])
		}
	}
}

// checkProofStopsAttempts fails if a call that is known to have been performed waits to be made again.
// A parked task takes its proof only as it resumes, so its call may wait, but must never go out.
func (r *replicaNode) checkProofStopsAttempts() {
	e := r.engine()
	if !r.w.setup.guessing || e.OpenIncidents() == 0 {
		return
	}
	for _, incident := range e.Incidents() {
		tenant, id, _ := callid.Parse(incident.Call)
		record := r.w.decodeRecord(e.Record(tenant, id))
		if len(record.Calls) == 0 {
			continue
		}
		switch call := record.Calls[r.w.callOf(incident.Call)]; {
		case call.Stage == wire.Call_NEEDED && record.Parked:
			r.w.provenWhileParked[incident.Id] = true
		case call.Stage == wire.Call_NEEDED, call.Stage == wire.Call_BOUND && !call.Binding.GetStopped() && r.w.provenWhileParked[incident.Id]:
			r.w.fail("%s would make %s again, in spite of %s", r, id, incident.Id)
		}
	}
}
