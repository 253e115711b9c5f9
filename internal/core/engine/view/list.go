package view

import (
	"cmp"
	"iter"
	"math"
	"slices"

	"larchfield.example/unidose/internal/core/archive"
	"larchfield.example/unidose/internal/core/engine/ondisk"
	"larchfield.example/unidose/internal/core/engine/planning"
	"larchfield.example/unidose/internal/core/wire"
)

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

func (p ListPlace) Compare(other ListPlace) int {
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

func (q ListQuery) Wants(state string) bool {
	return len(q.States) == 0 || slices.Contains(q.States, state)
}

// A List is one page.
type List struct {
	Query ListQuery
	// found has more than the page if another page follows.
	Found    []Listed
	Carriers Carriers
}

type Listed struct {
	Place   ListPlace
	Encoded []byte
}

// A page ends with the task that takes it to maxListBytes, even if that is short of its limit.
const maxListBytes = 4 << 20

// A filling gathers a page and, if another follows, the first task of that.
type Filling struct {
	Limit, bytes int
	Found        []Listed
	Overflows    bool
}

func (f *Filling) Add(task Listed) {
	f.Overflows = len(f.Found) >= f.Limit || f.bytes >= maxListBytes
	f.Found, f.bytes = append(f.Found, task), f.bytes+len(task.Encoded)
}

// FinishList returns the page's tasks, each an encoded wire.Task, and the place to go on below if more follow.
func (v *View) FinishList(list *List) (tasks [][]byte, next *ListPlace) {
	q := list.Query
	found := slices.Concat(list.Found, v.firstOf(q, v.parkedFor(q)), v.firstOf(q, v.endedFor(q)))
	latestFirst := func(a, b Listed) int { return b.Place.Compare(a.Place) }
	slices.SortFunc(found, latestFirst)
	found = append(found, v.carriedFirsts(list, found)...)
	slices.SortFunc(found, latestFirst)
	page := Filling{Limit: q.Limit}
	for i, task := range found {
		if page.Add(task); page.Overflows {
			return tasks, &found[i-1].Place
		}
		tasks = append(tasks, task.Encoded)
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
func (v *View) firstOf(q ListQuery, tasks iter.Seq[storedTask]) []Listed {
	type candidate struct {
		storedTask
		place ListPlace
	}
	var alike []candidate
	page := Filling{Limit: q.Limit}
	take := func() {
		slices.SortFunc(alike, func(a, b candidate) int { return b.place.Compare(a.place) })
		for _, c := range alike {
			if !page.Overflows && c.place.Compare(q.Below) < 0 && c.belongs(v.decode(c.encoded)) {
				page.Add(Listed{c.place, c.encoded})
			}
		}
		alike = alike[:0]
	}
	for task := range tasks {
		place := listPlaceOf(v.decode(task.encoded))
		if len(alike) > 0 && place.AdmittedMS != alike[0].place.AdmittedMS {
			take()
		}
		if page.Overflows || v.Err() != nil {
			return page.Found
		}
		alike = append(alike, candidate{task, place})
	}
	take()
	return page.Found
}

func (v *View) parkedFor(q ListQuery) iter.Seq[storedTask] {
	return func(yield func(storedTask) bool) {
		if !q.Wants(Pending) {
			return
		}
		for place := range v.latestParked(q.Tenant, q.Subject, v.Parked[q.Tenant].Live, q.Below.AdmittedMS) {
			belongs := func(task *wire.Task) bool {
				return ondisk.IsParkedAt(v.Table.Indexed(), task, place) && v.isAbout(task, q.Subject)
			}
			if !yield(storedTask{v.Table.Get(ondisk.ParkedKey(q.Tenant, place)), belongs}) {
				return
			}
		}
	}
}

// isAbout takes an empty subject for any.
func (v *View) isAbout(task *wire.Task, subject string) bool {
	return subject == "" || v.Planner(task).Subject == subject
}

func (v *View) endedFor(q ListQuery) iter.Seq[storedTask] {
	ranked := archive.Query{Group: q.Tenant, Subject: q.Subject, Before: archive.Place{Rank: ondisk.RankOf(q.Below.AdmittedMS), Slot: math.MaxUint64}, Limit: 2 * q.Limit}
	for _, state := range q.States {
		if state != Pending && state != InDoubt {
			ranked.Classes |= 1 << ondisk.ClassOfResult(state)
		}
	}
	if len(q.States) == 0 {
		ranked.Classes = 1<<ondisk.ClassOvertaking - 1
	}
	ranked.Classes |= ranked.Classes << ondisk.ClassCopied
	return func(yield func(storedTask) bool) {
		for more := ranked.Classes != 0; more; {
			items := v.Records.Ranked(ranked)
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

// carriers says where to look for such overrides.
type Carriers struct {
	// No task that was admitted after goneMS has lost its slot.
	GoneMS int64
	// reachMS is the longest time from a first's admission to that of its last override.
	ReachMS int64
	// running has those in flight, each an encoded wire.Task.
	Running [][]byte
}

// carriedFirsts returns those that may be on a page. It is given the page's other tasks, in their order.
func (v *View) carriedFirsts(list *List, others []Listed) (found []Listed) {
	q, floorMS := list.Query, int64(math.MinInt64)
	if len(others) > q.Limit {
		floorMS = others[q.Limit].Place.AdmittedMS
	}
	if !q.Wants(planning.Rejected) || floorMS > list.Carriers.GoneMS {
		return nil
	}
	for encoded := range v.carriersSince(list, floorMS) {
		for task := v.decode(encoded); task.Overriding != nil; {
			encoded = task.Overriding.First
			task = v.decode(encoded)
			isWanted := listPlaceOf(task).Compare(q.Below) < 0 && v.isAbout(task, q.Subject)
			if isWanted && v.Record(q.Tenant, task.Id) == nil {
				found = append(found, Listed{listPlaceOf(task), encoded})
			}
		}
	}
	return found
}

// carriersSince yields unfinished tasks, among them each whose first has lost its slot and was admitted since then.
func (v *View) carriersSince(list *List, floorMS int64) iter.Seq[[]byte] {
	q, c := list.Query, list.Carriers
	return func(yield func([]byte) bool) {
		for _, encoded := range c.Running {
			if !yield(encoded) {
				return
			}
		}
		for place := range v.latestParked(q.Tenant, q.Subject, v.Parked[q.Tenant].Live, min(c.GoneMS, q.Below.AdmittedMS)+c.ReachMS) {
			encoded := v.Table.Get(ondisk.ParkedKey(q.Tenant, place))
			task := v.decode(encoded)
			if task.AdmittedMs < floorMS {
				return
			}
			if task.Overriding != nil && ondisk.IsParkedAt(v.Table.Indexed(), task, place) && !yield(encoded) {
				return
			}
		}
	}
}
