package serial

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/outside"
	"larchfield.example/unidose/internal/core/wire"
)

// The likely causes of a difference, for whoever wrote the rules.
const (
	rulesHint = "The rules must depend only on their request and on what their steps return"
	laneHint  = "If a reply depends on earlier calls, Plan must put all of those calls in one lane with InOrder. " +
		"A lane holds only one tenant's calls, and a ReadOnly call must change nothing"
)

// A serialRun goes through the tenants one after another, which is as good as any other
// order, because they share nothing.
type serialRun struct {
	*checker
	machine lone
	models  map[string]outside.Model
	// withoutFacts is explained in facts.go.
	withoutFacts map[string]json.RawMessage
	// claimed has when each of the current tenant's values was claimed, by tasks in order.
	claimed map[engine.Claim][]time.Time
	// linkChanges are the current tenant's.
	linkChanges []linkChange
}

func (c *checker) checkAgainstSerialRun() {
	s := &serialRun{checker: c, machine: lone{app: c.App, window: c.Window, disk: newDisk()}, models: map[string]outside.Model{}}
	for _, system := range c.App.Systems() {
		s.models[system] = c.Model(system)
	}
	s.withoutFacts = c.repliesWithoutFacts()
	known := c.knownThrough()
	for _, tasks := range c.acknowledgedByTenant() {
		s.claimed, s.linkChanges = map[engine.Claim][]time.Time{}, c.linkChangesOf(tasks[0].name.tenant)
		judged := 0
		for judged < len(tasks) && s.judge(tasks[judged], known) {
			judged++
		}
		c.report.Compared, c.report.Unjudged = c.report.Compared+judged, c.report.Unjudged+len(tasks)-judged
		if judged == len(tasks) && c.Settled && c.Stored != nil {
			s.checkStored(tasks[len(tasks)-1])
		}
	}
	if c.Settled && c.report.Unjudged == 0 && len(c.report.Violations) == 0 {
		s.checkSystems()
	}
}

// knownThrough has, for each cell, the position up to which every task's final record is known.
func (c *checker) knownThrough() map[string]uint64 {
	type place struct {
		cell     string
		position uint64
	}
	ended, through := map[place]bool{}, map[string]uint64{}
	for _, t := range c.tasks {
		if t.final != nil {
			ended[place{t.final.Cell, t.final.Position}] = true
		}
	}
	for at := range ended {
		for ended[place{at.cell, through[at.cell] + 1}] {
			through[at.cell]++
		}
	}
	return through
}

// judge runs the tenant's next task. It reports whether the serial run can go on from there.
func (s *serialRun) judge(t *task, knownThrough map[string]uint64) bool {
	// A tenant that has moved may have left an unknown task behind in another cell.
	if !s.Settled && (t.final.Position > knownThrough[t.final.Cell] || t.final.Moves > 0) {
		return false
	}
	request, stamped := t.request()
	if s.machine.app = s.App; t.final.Version != nil {
		s.machine.app = s.App.At(*t.final.Version)
	}
	program, err := s.machine.app.Rules.Start(request)
	if err != nil {
		s.violated(t, "was admitted, though the rules refuse its request: %v", err)
		return false
	}
	if err := s.checkLinks(t, program.Plan().Subject); err != nil {
		s.violated(t, "%v", err)
		return false
	}
	if !s.claim(program.Plan(), s.windowsOf(t, program.Plan()), t.final.AdmittedAt, t.final.Subject.GetLinked()) {
		return false
	}
	certain, err := s.setTerms(t, program.Plan())
	if err = errors.Join(err, s.checkWaivers(t)); err != nil {
		s.violated(t, "%v", err)
	}
	if err != nil || !certain {
		return false
	}
	submission := Submission{t.name.tenant, t.name.id, request, t.final.AdmittedAt, t.final.Override.Waives, s.firstOf(t), stamped, t.final.Subject}
	serial, err := s.machine.run(submission, func(call string, request []byte) ([]byte, error) { return s.perform(t, call, request) })
	if err == nil {
		err = s.compare(t, serial, request)
	}
	if err != nil {
		s.violated(t, "%v", err)
	}
	return err == nil
}

// checkWaivers keeps the serial run from taking an override's own word for the checks that it passes over.
func (s *serialRun) checkWaivers(t *task) error {
	id, isOverride := engine.FirstOf(t.name.id)
	first := s.byName[name{t.name.tenant, id}]
	if !isOverride || first == nil || first.final == nil {
		return nil
	}
	if first.final.State != engine.Rejected || !slices.Contains(s.App.Overridable, first.final.Reason) {
		return fmt.Errorf("overrides one that ended as %s", first.final.outcome())
	}
	if due := append(slices.Clip(first.final.Override.Waives), first.final.Reason); !slices.Equal(t.final.Override.Waives, due) {
		return fmt.Errorf("waives %q, where it may waive %q", t.final.Override.Waives, due)
	}
	return nil
}

// firstOf returns as much of the task that an override repeats as the rules may read.
func (s *serialRun) firstOf(t *task) []byte {
	id, isOverride := engine.FirstOf(t.name.id)
	first := s.byName[name{t.name.tenant, id}]
	if !isOverride || first == nil || first.final == nil {
		return nil
	}
	notes, _ := json.Marshal(first.final.Notes) // They were read from JSON.
	return wire.Marshal(&wire.Task{Reason: first.final.Reason, Notes: notes[1 : len(notes)-1], Overriding: &wire.Overriding{First: s.firstOf(first)}})
}

// claim notes a task's claims. It reports false if nobody can know what the task read.
func (s *serialRun) claim(plan *engine.Plan, windows []time.Duration, at time.Time, linked []string) (certain bool) {
	atTheEdge := func(earlier time.Time) bool {
		// The serial run makes no corrections, so it ends an entry that one has sheltered.
		age := s.Corrections.Age(earlier.UnixMicro(), at.UnixMicro())
		inDoubt := s.Longer+s.Shorter > 0 || age < at.Sub(earlier)
		return inDoubt && slices.ContainsFunc(windows, func(window time.Duration) bool {
			return window-s.Shorter <= at.Sub(earlier) && age <= window+s.Longer
		})
	}
	for _, claim := range plan.Claims {
		claim.Tag = ""
		for _, key := range append(slices.Clip(linked), claim.Key) {
			if claim.History && slices.ContainsFunc(s.claimed[engine.Claim{State: claim.State, Key: key, History: true}], atTheEdge) {
				return false
			}
		}
		if s.claimed[claim] = append(s.claimed[claim], at); plan.Fact { // Its entries may count from its date.
			s.claimed[claim] = append(s.claimed[claim], time.Unix(0, plan.DatedNS))
		}
	}
	return true
}

// perform gives the rules the logged reply, which differs from the model's at most in its random ref.
func (s *serialRun) perform(t *task, call string, request []byte) ([]byte, error) {
	if len(t.performed[call]) == 0 {
		return nil, fmt.Errorf("ended as %s without its call %s, which it makes in the serial run. %s", t.final.outcome(), call, rulesHint)
	}
	logged := t.performed[call][0]
	if !sameJSON(request, logged.Request) {
		return nil, fmt.Errorf("sent %s in its call %s, but sends %s in the serial run. %s", logged.Request, call, request, rulesHint)
	}
	reply, due, err := s.replyTo(logged)
	if err != nil {
		return nil, err
	}
	serial, actual, err := decodeReplies(reply, due)
	if err != nil {
		return nil, err
	}
	if !sameMembers(serial, actual) {
		return nil, fmt.Errorf("got the reply %s to its call %s, but gets %s in the serial run. %s", show(actual), call, show(serial), laneHint)
	}
	return logged.Reply, nil
}

func ask(model outside.Model, request []byte) (reply []byte, err error) {
	understood, err := model(request)
	if err != nil {
		return nil, fmt.Errorf("sent %s, which the system can't read: %w", request, err)
	}
	return understood.Perform(), nil
}

func (s *serialRun) compare(t *task, serial *Record, request []byte) error {
	switch {
	case serial.Fault != "":
		return fmt.Errorf("meets a fault in the rules in the serial run: %s", serial.Fault)
	case serial.outcome() != t.final.outcome():
		return fmt.Errorf("ended as %s, but as %s in the serial run. %s", t.final.outcome(), serial.outcome(), rulesHint)
	}
	for _, call := range slices.Sorted(maps.Keys(t.performed)) {
		if serial.Replies[call] == nil {
			return fmt.Errorf("made the call %s, which it does not make in the serial run. %s", call, rulesHint)
		} else if t.final.Replies[call] == nil {
			return fmt.Errorf("was acknowledged without the reply to its call %s", call)
		}
	}
	var ofRequest members
	if shown, err := s.App.Show(nil, request); err == nil {
		_ = json.Unmarshal(objectOf(shown), &ofRequest) // At worst, its members are taken for notes.
	}
	notes := maps.Clone(t.final.Notes)
	maps.DeleteFunc(notes, func(name string, _ json.RawMessage) bool { return ofRequest[name] != nil && serial.Notes[name] == nil })
	if !sameMembers(notes, serial.Notes) {
		return fmt.Errorf("has the notes %s, but %s in the serial run. %s", show(notes), show(serial.Notes), rulesHint)
	}
	return nil
}
