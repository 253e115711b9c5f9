package trail

import (
	"strings"
	"time"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/core/wire"
)

// Anyone who can reach a port can be refused, as often as they like. So in each period
// a replica keeps the details of only so many refusals for each name, and counts the
// rest. All who have no name share one allowance.
const (
	period      = time.Minute
	maxDetailed = 120
	// maxPending stops the details from piling up while the log takes nothing.
	maxPending = 16384
)

// The front doors that every application has.
const (
	JSON    = "json"
	Console = "console"
)

type refusals struct {
	// detailed counts those of this period whose details were kept.
	detailed map[allowance]int
	counted  map[refusalKind]uint64
	failures map[string]uint64
}

// Each name has two allowances, so that bad requests can't hide forbidden ones.
type allowance struct {
	by      string
	ofTasks bool
}

type refusalKind struct {
	action   wire.Event_Action
	by, door string
}

func newRefusals() refusals {
	// A count that starts at zero shows its first rise.
	return refusals{map[allowance]int{}, map[refusalKind]uint64{}, map[string]uint64{JSON: 0, Console: 0}}
}

// CountFailuresAt starts a count of failed authentications at each of an application's own doors.
func (r *Recorder) CountFailuresAt(doors []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, door := range doors {
		r.refusals.failures[door] += 0
	}
}

// AddRefusal takes an event that is UNAUTHORIZED, FORBIDDEN or REFUSED, and never waits. Its
// tenant, subject and id may be whatever a stranger sent. It reports false after Close.
func (r *Recorder) AddRefusal(event *wire.Event) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.closed {
		return false
	}
	if event.Action == wire.Event_UNAUTHORIZED {
		r.refusals.failures[event.Door]++
	}
	own := allowance{event.By, event.Action == wire.Event_REFUSED}
	if r.refusals.detailed[own] >= maxDetailed || r.pendingRefusals() >= maxPending {
		r.refusals.counted[refusalKind{event.Action, event.By, event.Door}]++
		return true
	}
	r.refusals.detailed[own]++
	event.Tenant, event.Subject, event.Id = nameOrNothing(event.Tenant), nameOrNothing(event.Subject), idOrNothing(event.Id)
	r.add(refused, event)
	return true
}

func (r *Recorder) pendingRefusals() int {
	if q := r.queues.byReader[refused]; q != nil {
		return len(q.pending)
	}
	return 0
}

// nameOrNothing copies the name, since it may be part of a long request.
func nameOrNothing(text string) string {
	if app.CheckTaskID("", text) != nil {
		return ""
	}
	return strings.Clone(text)
}

// idOrNothing also takes a docket's id, which is two names and a slash.
func idOrNothing(text string) string {
	if table, key, isDocket := strings.Cut(text, "/"); isDocket && nameOrNothing(table) != "" && nameOrNothing(key) != "" {
		return strings.Clone(text)
	}
	return nameOrNothing(text)
}

// addCounts makes an event of each count.
func (r *Recorder) addCounts() {
	for kind, count := range r.refusals.counted {
		if r.pendingRefusals() < maxPending {
			r.add(refused, &wire.Event{Action: kind.action, By: kind.by, Door: kind.door, Count: count})
			delete(r.refusals.counted, kind)
		}
	}
}
