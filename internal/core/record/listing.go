package record

import (
	"slices"
	"strings"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/wire"
)

// maxParkedListed keeps a page's turn short. A cell may have millions of parked tasks.
const maxParkedListed = 1024

// maxNarrowed bounds the tenants whose records are merged for a page. An instance with more has a good part of any cell's.
const maxNarrowed = 512

// Listing is one page of the attempts that a cell has made at one system's calls.
//
// The first page has the tasks in flight. The pages of parked tasks come next, and then those of
// the records up to the last of their Lasts. A task may be resumed, parked again or end between two
// pages, so each page of parked tasks also has those that are back in flight at that moment.
type Listing struct {
	Cell     string    `json:"cell"`
	Attempts []Attempt `json:"attempts"`
	// Unfinished has those of the page's tasks that have not ended.
	Unfinished []Unfinished `json:"unfinished,omitempty"`
	// These are slots, as in an Export.
	Through uint64 `json:"through"`
	Last    uint64 `json:"last"`
	// Parked asks for the next page of parked tasks, and is empty if there is none.
	Parked string `json:"parked,omitempty"`
	// EndedEpoch is the latest of the instance's epochs that is over.
	EndedEpoch uint64 `json:"ended_epoch"`
	// NowUS is the leader's clock.
	NowUS int64 `json:"now_us"`
	// A task's id stays taken for TakenUS, and no record is kept of one that ended by ExpiredUS.
	TakenUS   int64 `json:"taken_us"`
	ExpiredUS int64 `json:"expired_us"`
	// WindowUS is how long an entry of a history counts. No retention is shorter.
	WindowUS int64 `json:"window_us"`
	// FencedAt is the last position that a fenced cell had given out.
	FencedAt uint64 `json:"fenced_at,omitempty"`
	// RememberedUS, unless zero, is a time up to which it has forgotten nothing.
	RememberedUS int64 `json:"remembered_us,omitempty"`
	// FencedAdmission is the last admission number that it had.
	FencedAdmission uint64 `json:"fenced_admission,omitempty"`
	// Witnesses are those of the system, and are only on a fenced cell's first page.
	Witnesses []ShimWitness `json:"witnesses,omitempty"`
	// Brought has the attempts in the records that came with a move. Only a fenced cell lists them.
	Brought []BroughtAttempt `json:"brought,omitempty"`

	// Narrowed says that the page has only some tenants, so its slots may leap.
	Narrowed bool `json:"narrowed,omitempty"`

	// Running counts the attempts of the unfinished tasks, which come first.
	Running int `json:"-"`

	system, from string
	after        uint64
	tasks        [][]byte
	fenced       bool
	// withCopies says that a replay may be reading it.
	withCopies bool
	// tenants is sorted, and counts only if Narrowed.
	tenants []string
}

// BroughtAttempt is one that another cell made.
type BroughtAttempt struct {
	Call string `json:"call"`
	// Complete says that its system answered it, and that the cell has all the changes of its task.
	Complete bool `json:"complete,omitempty"`
}

// ShimWitness is a shim that remembers what a fenced cell has forgotten.
type ShimWitness struct {
	Shim string `json:"shim"`
	// Throughout says that it has noted its calls since before the first task that the cell forgot.
	Throughout bool       `json:"throughout"`
	Sightings  []Sighting `json:"sightings,omitempty"`
}

// Sighting is a call that a shim saw performed.
type Sighting struct {
	// Call is the XXH64 of its id, or zero if the instance was called and has yet to reply.
	// Instance comes from the instance's name, and is zero for the unnamed one.
	Call     uint64 `json:"call,string"`
	Instance uint64 `json:"instance"`
	AtUS     int64  `json:"at_us"`
}

// Unfinished names a task that is in flight or parked.
type Unfinished struct {
	Tenant   string `json:"tenant"`
	ID       string `json:"id"`
	Position uint64 `json:"position,omitempty"`
	Parked   bool   `json:"parked,omitempty"`
}

// BeginListing takes what the engine has only in memory. A view of this same moment must Fill the
// page. It is the one after that slot or, if parked is an earlier page's Parked, of parked tasks.
//
// The label picks only the epoch. A page has the attempts at all of the system's instances, so one
// reading serves for all their logs, and shows if a log is another's.
func BeginListing(e *engine.Engine, label string, after uint64, parked string) *Listing {
	return new(Listing).begin(e, label, after, parked)
}

// BeginNarrowListing is BeginListing for one instance's log. It may leave out the tenants that have never had that instance, but for those others.
func BeginNarrowListing(e *engine.Engine, label string, after uint64, parked string, others []string) *Listing {
	tenants, listed := e.Instances().CallersOf(label)
	tenants = slices.Compact(slices.Sorted(slices.Values(slices.Concat(tenants, others))))
	l := &Listing{Narrowed: listed && len(tenants) <= maxNarrowed && e.Fence() == nil, tenants: tenants}
	return l.begin(e, label, after, parked)
}

func (l *Listing) leavesOut(tenant string) bool {
	_, listed := slices.BinarySearch(l.tenants, tenant)
	return l.Narrowed && !listed
}

func (l *Listing) begin(e *engine.Engine, label string, after uint64, parked string) *Listing {
	system, _, _ := strings.Cut(label, "/")
	l.Cell, l.Attempts, l.NowUS, l.Last = e.Cell(), []Attempt{}, e.StampUS(), e.LastSlot()
	l.system, l.from, l.after = system, parked, after
	epoch := e.Epoch(label)
	if l.EndedEpoch = epoch.GetNumber(); epoch.GetOpen() {
		l.EndedEpoch--
	}
	takenMS, _ := e.Horizon()
	fence := engine.ReplayedFence(e)
	l.TakenUS, l.ExpiredUS, l.FencedAt = takenMS*1000, e.GoneMS()*1000, fence.GetPosition()
	l.FencedAdmission, l.WindowUS = fence.GetAdmission(), e.Settings().GetWindowMs()*1000
	l.fenced, l.withCopies, l.RememberedUS = e.Fence() != nil, fence != nil, fence.GetRememberedMs()*1000
	if parked != "" {
		l.tasks = e.ResumedTasks()
	} else if after == 0 {
		l.Witnesses = witnessesOf(fence, system)
		if l.Narrowed {
			l.tasks = engine.TasksOf(e, l.tenants)
		} else {
			l.tasks = e.Tasks()
		}
		if e.Parked() > 0 {
			l.Parked = engine.FirstParked
		}
	}
	return l
}

func witnessesOf(fence *wire.Fence, system string) (witnesses []ShimWitness) {
	for _, said := range fence.GetTestimonies() {
		if said.System != system || said.NotingFrom == 0 {
			continue
		}
		witness := ShimWitness{Shim: said.Witness, Throughout: said.NotingFrom <= fence.Position+1}
		for _, seen := range said.Sightings {
			witness.Sightings = append(witness.Sightings, Sighting{seen.Call, seen.Instance, seen.AtMs * 1000})
		}
		witnesses = append(witnesses, witness)
	}
	return witnesses
}

// Fill adds the attempts of the tenants that are covered.
func (l *Listing) Fill(definition *app.Definition, view *engine.View, covers func(tenant string) bool) error {
	var stored [][]byte
	if l.from != "" {
		stored, l.Parked = view.ParkedFrom(l.from, maxParkedListed, l.leavesOut)
	} else if l.Narrowed {
		ended := view.EndedOf(l.tenants, l.after)
		stored, l.Through = ended.Records, ended.Through
	} else {
		export := view.Ended
		if l.withCopies {
			export = view.ExportWithCopies
		}
		ended := export(l.after)
		stored, l.Through = ended.Records, ended.Through
	}
	var decoder Decoder
	for _, encoded := range append(l.tasks, stored...) {
		task, err := decoder.Decode(definition, encoded)
		if err != nil {
			return err
		}
		if !covers(task.Tenant) || l.leavesOut(task.Tenant) {
			continue
		}
		if isFinalCopy := task.Copied && task.EndedMs != 0; isFinalCopy {
			for _, attempt := range task.Attempts(l.system) {
				answered := attempt.Stage == Answered && attempt.Why == ""
				l.Brought = append(l.Brought, BroughtAttempt{attempt.Call, answered && task.BroughtBy == 0})
			}
			continue
		}
		attempts := task.Attempts(l.system)
		if !l.fenced {
			task.addContents(attempts)
		}
		if l.Attempts = append(l.Attempts, attempts...); task.EndedMs == 0 {
			l.Unfinished = append(l.Unfinished, Unfinished{task.Tenant, task.Id, task.Position, task.Parked || task.Resumed != 0})
			l.Running = len(l.Attempts)
		}
	}
	return nil
}
