package trail

import (
	"maps"
	"strings"
	"time"

	"larchfield.example/unidose/internal/core/wire"
)

// A task that a door refuses has no record, and its sender may be a program whose answers nobody
// reads. So each replica counts those that it refused, and keeps the latest in memory, where they can
// be listed at once and without a majority. The trail has them for longer.
const (
	// A token may name any tenant. Beyond maxKinds counts, the rest go to someTenant. Tenants that
	// their senders' tokens lack may use only the first maxForeignKinds.
	maxKinds, maxForeignKinds = 2048, 512
	maxDetailBytes            = 400
	// someTenant is no tenant's name. It has the refusals of valid tokens that can't be counted under one, so that an alert still sees them.
	someTenant = "?"
)

// RefusedKind is what refused tasks are counted by. Its tenant is empty if the sender had no valid token.
type RefusedKind struct{ Tenant, Door, Reason string }

// RefusedTask is one that was never admitted. app.Words.Marshal names its fields.
type RefusedTask struct {
	At      time.Time `json:"at"`
	Tenant  string    `json:"{tenant},omitempty"`
	ID      string    `json:"{task}_id,omitempty"`
	Reason  string    `json:"reason"`
	Detail  string    `json:"detail"`
	By      string    `json:"by,omitempty"`
	Door    string    `json:"door"`
	Address string    `json:"address"`
	Replica string    `json:"replica"`
}

type refusedTasks struct {
	counts map[RefusedKind]uint64
	recent recentRefusals
}

// AddRefusedTask never waits. The event's names may be whatever the sender gave, and its Why is what that was told.
// foreign says that the sender's token is not for that tenant.
func (r *Recorder) AddRefusedTask(event *wire.Event, reason string, foreign bool) {
	event.Action, event.Why = wire.Event_REFUSED, strings.Clone(strings.ToValidUTF8(event.Why[:min(len(event.Why), maxDetailBytes)], "?"))
	task := RefusedTask{time.Now().UTC(), nameOrNothing(event.Tenant), idOrNothing(event.Id), reason, event.Why, event.By, event.Door, event.Address, r.name}
	r.AddRefusal(event)

	r.mu.Lock()
	defer r.mu.Unlock()
	all, kind := &r.refusedTasks, RefusedKind{task.Tenant, task.Door, reason}
	if all.counts == nil {
		all.counts, all.recent = map[RefusedKind]uint64{}, newRecentRefusals()
	}
	most := maxKinds
	if foreign {
		most = maxForeignKinds
	}
	if task.By == "" {
		kind.Tenant = ""
	} else if kind.Tenant == "" || all.counts[kind] == 0 && len(all.counts) >= most {
		kind.Tenant = someTenant
	}
	all.counts[kind]++
	all.recent.add(task, foreign)
}

// RefusedCounts is since the replica started.
func (r *Recorder) RefusedCounts() map[RefusedKind]uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return maps.Clone(r.refusedTasks.counts)
}

// RecentlyRefused returns those of the wanted tenants, the latest first.
func (r *Recorder) RecentlyRefused(wanted func(tenant string) bool) []RefusedTask {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.refusedTasks.recent.list(wanted)
}

// LatestFirst is for sorting.
func LatestFirst(a, b RefusedTask) int { return b.At.Compare(a.At) }
