package serial

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/outside"
)

// never is a time after all others.
const never = math.MaxInt64

type name struct{ tenant, id string }

func (n name) String() string { return n.tenant + "/" + n.id }

// A task is all the evidence under one id.
type task struct {
	name name
	// attempts are in the order in which they ended.
	attempts []Attempt
	// records has every one that was seen, and final the first that had ended.
	records []*Record
	final   *Record
	// performed has what the systems did, by the name of the call.
	performed map[string][]outside.Action
	// logged has the ids of all that they did.
	logged []string
	// sentUS is when it was first submitted, and acknowledgedUS when a client first
	// learned its outcome. Each may be never.
	sentUS, acknowledgedUS int64
}

func (c *checker) task(tenant, id string) *task {
	t := c.byName[name{tenant, id}]
	if t == nil {
		t = &task{name: name{tenant, id}, performed: map[string][]outside.Action{}, sentUS: never, acknowledgedUS: never}
		c.byName[t.name], c.tasks = t, append(c.tasks, t)
	}
	return t
}

// gather sorts the evidence by task.
func (c *checker) gather() {
	for _, a := range slices.SortedStableFunc(slices.Values(c.Attempts), func(a, b Attempt) int { return cmp.Compare(a.EndUS, b.EndUS) }) {
		t := c.task(a.Tenant, a.ID)
		t.attempts = append(t.attempts, a)
		if a.Request != nil {
			t.sentUS = min(t.sentUS, a.StartUS)
		}
		if a.Record != nil {
			t.see(a.Record)
		}
		if a.Record != nil && a.Record.acknowledged() {
			t.acknowledgedUS = min(t.acknowledgedUS, a.EndUS)
		}
	}
	for _, r := range c.Records {
		c.task(r.Tenant, r.ID).see(r)
	}
	for _, system := range slices.Sorted(maps.Keys(c.Actions)) {
		for _, action := range c.Actions[system] {
			if wasPerformed(action) {
				tenant, id, _ := callid.Parse(action.Call)
				t, call := c.task(tenant, id), callid.Name(action.Call)
				t.notePerformed(call, action, c.mayRepeat(call))
				c.report.Calls++
			}
		}
	}
}

func (c *checker) mayRepeat(call string) bool {
	index, known := engine.FindCall(c.App.Rules, call)
	return known && c.App.Rules.Calls()[index].Harmless && slices.Contains(c.Repeatable, callid.System(call))
}

// notePerformed keeps only one of a repeatable call's attempts: that whose reply a record has, or else the first.
func (t *task) notePerformed(call string, action outside.Action, mayRepeat bool) {
	earlier := t.performed[call]
	isRepeat := mayRepeat && earlier != nil && !slices.Contains(t.logged, action.Call) && sameJSON(earlier[0].Request, action.Request)
	t.logged = append(t.logged, action.Call)
	if !isRepeat {
		t.performed[call] = append(earlier, action)
	} else if slices.ContainsFunc(t.records, func(r *Record) bool { return sameJSON(r.Replies[call], action.Reply) }) {
		earlier[0] = action
	}
}

func wasPerformed(action outside.Action) bool { return !action.Void && !action.Ignored }

func (t *task) see(r *Record) {
	if t.records = append(t.records, r); t.final == nil && r.ended() {
		t.final = r
	}
}

// request returns the one that was admitted, or nil. A request that comes from a client
// has yet to be stamped with the time of its admission.
func (t *task) request() (request []byte, stamped bool) {
	for _, r := range t.records {
		if r.Request != nil {
			return r.Request, true
		}
	}
	for _, a := range t.attempts {
		if a.Request != nil && a.Record != nil {
			return a.Request, false
		}
	}
	// No sender heard back, but a reader saw the record.
	for _, a := range t.attempts {
		if a.Request != nil && !refused(a) {
			return a.Request, false
		}
	}
	return nil, false
}
