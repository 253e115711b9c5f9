package engine

import (
	"cmp"
	"iter"
	"math"
	"slices"

	"larchfield.example/unidose/internal/core/archive"
	"larchfield.example/unidose/internal/core/wire"
)

// A list has a tenant's tasks, the latest admitted first. A task has the same place in it whether it is in
// flight, parked or ended, and in whichever cell. So a client that pages through it meets none twice.

// The states of a task that has not ended. One that has is in the state of its result.
const (
	Pending = "pending"
	InDoubt = "in_doubt"
)

// A ListPlace is where a task comes in its tenant's list.
type ListPlace struct {
	AdmittedMS       int64
	Moves, Admission uint64
}

// ListTop is above every task's place.
var ListTop = ListPlace{AdmittedMS: math.MaxInt64}

func listPlaceOf(task *wire.Task) ListPlace {
	return ListPlace{task.AdmittedMs, task.Moves, task.Admission}
}

func (t liveTask) listPlace() ListPlace { return ListPlace{t.AdmittedMs, t.Moves, t.Admission} }

func (p ListPlace) compare(other ListPlace) int {
	return cmp.Or(cmp.Compare(p.AdmittedMS, other.AdmittedMS), cmp.Compare(p.Moves, other.Moves), cmp.Compare(p.Admission, other.Admission))
}

// A ListQuery asks for one page of a list.
type ListQuery struct {
	// An empty Subject is any, and so are no States.
	Tenant, Subject string
	States          []string
	// Below is ListTop, or the Next of the page before.
	Below ListPlace
	Limit int
}

func (q ListQuery) wants(state string) bool {
	return len(q.States) == 0 || slices.Contains(q.States, state)
}

// A List is one page.
type List struct {
	query ListQuery
	// found has more than the page if another page follows.
	found    []listed
	carriers carriers
}

type listed struct {
	place   ListPlace
	encoded []byte
}

// A page ends with the task that takes it to maxListBytes, even if that is short of its limit.
const maxListBytes = 4 << 20

// A filling gathers a page and, if another follows, the first task of that.
type filling struct {
	limit, bytes int
	found        []listed
	overflows    bool
}

func (f *filling) add(task listed) {
	f.overflows = len(f.found) >= f.limit || f.bytes >= maxListBytes
	f.found, f.bytes = append(f.found, task), f.bytes+len(task.encoded)
}

// BeginList takes the tasks in flight, and reads no disk. A view of this same moment must finish the list.
func (e *Engine) BeginList(q ListQuery) *List {
	list := &List{query: q, carriers: e.noCarriers()}
	if !slices.ContainsFunc([]string{Pending, InDoubt, Rejected}, q.wants) {
		return list
	}
	var tasks []liveTask
	tenant := e.loadOf(q.Tenant)
	unseen := tenant.tasks
	for task := range e.allTasks() {
		if unseen == 0 {
			break
		}
		if task.tenantSlot != tenant.slot {
			continue
		}
		list.carriers.consider(task)
		if unseen--; q.wantsRunning(task) {
			tasks = append(tasks, task)
		}
	}
	slices.SortFunc(tasks, func(a, b liveTask) int { return a.listPlace().compare(b.listPlace()) })
	page := filling{limit: q.Limit}
	for _, task := range slices.Backward(tasks) {
		if page.add(listed{task.listPlace(), task.encoded()}); page.overflows {
			break
		}
	}
	list.found = page.found
	return list
}

func (q ListQuery) wantsRunning(task liveTask) bool {
	switch {
	case q.Subject != "" && task.subject() != q.Subject, task.listPlace().compare(q.Below) >= 0:
		return false
	case len(q.States) == 0:
		return true
	case task.inDoubt():
		return q.wants(InDoubt)
	}
	return q.wants(Pending)
}

// FinishList returns the page's tasks, each an encoded wire.Task, and the place to go on below if more follow.
func (v *View) FinishList(list *List) (tasks [][]byte, next *ListPlace) {
	q := list.query
	found := slices.Concat(list.found, v.firstOf(q, v.parkedFor(q)), v.firstOf(q, v.endedFor(q)))
	latestFirst := func(a, b listed) int { return b.place.compare(a.place) }
	slices.SortFunc(found, latestFirst)
	found = append(found, v.carriedFirsts(list, found)...)
	slices.SortFunc(found, latestFirst)
	page := filling{limit: q.Limit}
	for i, task := range found {
		if page.add(task); page.overflows {
			return tasks, &found[i-1].place
		}
		tasks = append(tasks, task.encoded)
	}
	return tasks, next
}

// A storedTask may be on a page. To find whether it belongs there takes another read.
type storedTask struct {
	encoded []byte
	belongs func(*wire.Task) bool
}

// firstOf takes tasks that come the latest first, but in no order within a millisecond. It returns
// those that can be on the page, and one more.
func (v *View) firstOf(q ListQuery, tasks iter.Seq[storedTask]) []listed {
	type candidate struct {
		storedTask
		place ListPlace
	}
	var alike []candidate
	page := filling{limit: q.Limit}
	take := func() {
		slices.SortFunc(alike, func(a, b candidate) int { return b.place.compare(a.place) })
		for _, c := range alike {
			if !page.overflows && c.place.compare(q.Below) < 0 && c.belongs(v.decode(c.encoded)) {
				page.add(listed{c.place, c.encoded})
			}
		}
		alike = alike[:0]
	}
	for task := range tasks {
		place := listPlaceOf(v.decode(task.encoded))
		if len(alike) > 0 && place.AdmittedMS != alike[0].place.AdmittedMS {
			take()
		}
		if page.overflows || v.Err() != nil {
			return page.found
		}
		alike = append(alike, candidate{task, place})
	}
	take()
	return page.found
}

func (v *View) parkedFor(q ListQuery) iter.Seq[storedTask] {
	return func(yield func(storedTask) bool) {
		if !q.wants(Pending) {
			return
		}
		for place := range v.latestParked(q.Tenant, q.Subject, v.parked[q.Tenant].live, q.Below.AdmittedMS) {
			belongs := func(task *wire.Task) bool {
				return v.table.isParkedAt(task, place) && v.isAbout(task, q.Subject)
			}
			if !yield(storedTask{v.get(parkedKey(q.Tenant, place)), belongs}) {
				return
			}
		}
	}
}

// isAbout takes an empty subject for any.
func (v *View) isAbout(task *wire.Task, subject string) bool {
	return subject == "" || programOf(v.rules, task).Plan().Subject == subject
}

func (v *View) endedFor(q ListQuery) iter.Seq[storedTask] {
	ranked := archive.Query{Group: q.Tenant, Subject: q.Subject, Before: archive.Place{Rank: rankOf(q.Below.AdmittedMS), Slot: math.MaxUint64}, Limit: 2 * q.Limit}
	for _, state := range q.States {
		if state != Pending && state != InDoubt {
			ranked.Classes |= 1 << classOfResult(state)
		}
	}
	if len(q.States) == 0 {
		ranked.Classes = 1<<classOvertaking - 1
	}
	ranked.Classes |= ranked.Classes << classCopied
	return func(yield func(storedTask) bool) {
		for more := ranked.Classes != 0; more; {
			items := v.records.Ranked(ranked)
			for _, item := range items {
				if ranked.Before = item.Place(); !yield(storedTask{item.Value, func(*wire.Task) bool { return v.isShown(item) }}) {
					return
				}
			}
			// Thousands may share a millisecond, and each query goes through the index again.
			if more = len(items) == ranked.Limit || ranked.Floor > 0; ranked.Floor > 0 {
				ranked.Floor, ranked.Limit = 0, 2*q.Limit
			} else {
				ranked.Floor, ranked.Limit = ranked.Before.Rank, math.MaxInt
			}
		}
	}
}
