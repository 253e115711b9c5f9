package actionlog

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"larchfield.example/unidose/internal/core/outside"
	"larchfield.example/unidose/once/onceclient"
)

const (
	// A cell's records are read in runs of surveySlots, a few runs at a time.
	surveySlots = 1 << 13
	surveyors   = 8
	// maxLacking is how many of the calls that a log lacks are kept by name.
	maxLacking = 1000
	// MaxClockLag leaves room for a clock in the wrong time zone.
	MaxClockLag = 24 * time.Hour
)

// A Survey holds a log against every attempt that the cells remember.
type Survey struct {
	// MaySpeakForAnother says that a void in the log may be about a call that a predecessor had.
	MaySpeakForAnother bool

	Log      *Index
	attested map[string]bool
	// Instance names the one whose log it is, or is nil if log has them all. Stray is a call that the log has, and that went to another.
	Instance *string
	Stray    onceclient.CallAttempt
	// BeganUS is when the reading of the log began. Even one that is still being written lacks later calls.
	BeganUS int64
	// OnlyLogged says that nothing rests on a call's absence from the log. unread then counts the records that were not needed.
	OnlyLogged bool
	unread     uint64

	// URLs has the replica by which each cell was asked.
	URLs map[string]string

	mutex sync.Mutex
	Cells map[string]*CellSurvey
	// Disputed has the calls of which the log may say other than their cell believes.
	Disputed map[uint64]bool
	// lacking counts the calls that were answered before BeganUS, and that the log lacks.
	lacking int
}

// A CellSurvey has what one cell's attempts show of whether the log is whole.
type CellSurvey struct {
	// NowUS is the latest time that the cell has told. The next three are as in its first page.
	NowUS, takenUS, expiredUS, windowUS int64
	// FencedAt is the last position that it remembers, if it is fenced, and FencedAdmission the last admission.
	FencedAt, FencedAdmission uint64
	// RememberedUS is when its lost time began.
	RememberedUS int64
	// Witnesses are as in its first page.
	Witnesses []onceclient.ShimWitness
	// EndedEpoch is the latest that was over when the survey began.
	EndedEpoch uint64
	// Newest is the last to be sent of the calls that the log has. NewestAt has that of each instance.
	Newest   onceclient.CallAttempt
	NewestAt map[string]onceclient.CallAttempt
	// lastAnswered is the last to be answered of them.
	lastAnswered onceclient.CallAttempt
	// AttestedEpoch and AttestedSentUS are the latest among the attested calls.
	AttestedEpoch  uint64
	AttestedSentUS int64
	// Lacking has some of the calls that were performed, and that the log lacks. Of those that were
	// answered, the next two are the one that was answered first and the one with the lowest epoch.
	Lacking                     []onceclient.CallAttempt
	FirstLacking, OldestLacking *onceclient.CallAttempt
	// oldestSentUS is when the first of the calls that the log has was sent, and lackingSentUS when each that it lacks was.
	oldestSentUS  int64
	lackingSentUS []int64
	// OnWord has the calls that a person said were performed, and that the log lacks.
	OnWord []onceclient.CallAttempt
	// Unfinished has the tasks that have not ended, by HashOfTask. FirstInFlight is the lowest
	// position among those that have not been parked.
	Unfinished    map[uint64]bool
	FirstInFlight uint64
	// Unplaced has those of them that have no position.
	Unplaced map[uint64]bool
	// Pending has those that no replay has placed.
	Pending map[uint64]onceclient.Unfinished
	// Brought has the hashes of the calls whose records came with a move, if it is fenced, and whether each is Complete.
	Brought map[uint64]bool
}

// A lister reads one page of a cell's attempts.
type lister func(ctx context.Context, cell string, after uint64, parked string) (onceclient.CallAttempts, error)

func NewSurvey(log *Index, attested map[string]bool) *Survey {
	return &Survey{Log: log, attested: attested, URLs: map[string]string{}, Cells: map[string]*CellSurvey{}, Disputed: log.selfContradicting()}
}

// Run uses only the caller's goroutine if it is serial.
func (s *Survey) Run(outer context.Context, cells []string, serial bool, list lister) error {
	reading, ctx := errgroup.WithContext(outer)
	reading.SetLimit(surveyors)
	readPage := func(cell string, after uint64, parked string) (page onceclient.CallAttempts, err error) {
		if page, err = list(ctx, cell, after, parked); err == nil {
			s.take(page)
		}
		return page, err
	}
	readSlots := func(cell string, after, through uint64) error {
		for after < through {
			page, err := readPage(cell, after, "")
			if err != nil {
				return err
			}
			after = page.Through
		}
		return nil
	}
	var runs []slotRun
	for _, cell := range cells {
		// The first page has the tasks in flight. A parked task that is in none of the next has
		// ended by the last of them, and those that end after that are not needed.
		first, err := readPage(cell, 0, "")
		latest := first
		for err == nil && latest.Parked != "" {
			latest, err = readPage(cell, 0, latest.Parked)
		}
		inOneRun := serial || first.Narrowed // A few tenants may have a page in a million slots.
		if err == nil && inOneRun {
			err = readSlots(cell, first.Through, latest.Last)
		}
		if err != nil {
			reading.Go(func() error { return err })
			break
		}
		s.URLs[first.Cell] = cell
		for start := first.Through; !inOneRun && start < latest.Last; start += surveySlots {
			runs = append(runs, slotRun{cell, start, min(start+surveySlots, latest.Last), (latest.Last - start - 1) / surveySlots})
		}
	}
	slices.SortStableFunc(runs, func(a, b slotRun) int { return cmp.Compare(a.age, b.age) })
	for _, r := range runs {
		if ctx.Err() != nil || r.age > 0 && s.hasSeenEnough() {
			s.unread += r.through - r.after
			continue
		}
		reading.Go(func() error { return readSlots(r.cell, r.after, r.through) })
	}
	return cmp.Or(reading.Wait(), outer.Err())
}

// A slotRun is some of a cell's slots. Its age counts the runs after it.
type slotRun struct {
	cell                string
	after, through, age uint64
}

// hasSeenEnough lets a day's log be held against a day's records, since the newest are read first.
func (s *Survey) hasSeenEnough() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.OnlyLogged && s.Log.unmet == 0 && len(s.Log.unmetVoids) == 0
}

func (s *Survey) take(page onceclient.CallAttempts) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	cell := s.Cells[page.Cell]
	if cell == nil {
		cell = &CellSurvey{
			takenUS: page.TakenUS, expiredUS: page.ExpiredUS, EndedEpoch: page.EndedEpoch, FencedAt: page.FencedAt, FencedAdmission: page.FencedAdmission,
			RememberedUS: page.RememberedUS, Witnesses: page.Witnesses, windowUS: cmp.Or(page.WindowUS, page.TakenUS), Brought: map[uint64]bool{}, Pending: map[uint64]onceclient.Unfinished{},
			Unfinished: map[uint64]bool{}, Unplaced: map[uint64]bool{}, FirstInFlight: math.MaxUint64, oldestSentUS: math.MaxInt64, NewestAt: map[string]onceclient.CallAttempt{},
		}
		s.Cells[page.Cell] = cell
	}
	cell.NowUS = max(cell.NowUS, page.NowUS)
	for _, task := range page.Unfinished {
		if cell.Unfinished[HashOfTask(task.Tenant, task.ID)] = true; !task.Parked && task.Position != 0 {
			cell.FirstInFlight = min(cell.FirstInFlight, task.Position)
		}
		if task.Position <= cell.FencedAt {
			cell.Pending[HashOfTask(task.Tenant, task.ID)] = task
		}
		if task.Position == 0 {
			cell.Unplaced[HashOfTask(task.Tenant, task.ID)] = true
		}
	}
	for _, attempt := range page.Brought {
		cell.Brought[xxhash.Sum64String(attempt.Call)] = attempt.Complete
	}
	for _, attempt := range page.Attempts {
		s.takeAttempt(cell, attempt)
	}
}

func (s *Survey) takeAttempt(cell *CellSurvey, attempt onceclient.CallAttempt) {
	hash, answered := xxhash.Sum64String(attempt.Call), attempt.Stage == onceclient.Answered
	if s.Instance != nil && attempt.Instance != *s.Instance {
		if s.Log.LacksMeeting(hash) {
			s.Stray = attempt
		}
		return
	}
	performed, voided := s.Log.meet(hash, answered)
	if s.MaySpeakForAnother && !performed {
		voided = false
	}
	// A reply that an earlier reconcile took from the log is the system's own word.
	onWord := attempt.Why != "" && attempt.Why != WhyPerformed
	if attempt.Stage == onceclient.Void && performed || answered && (voided || onWord && performed) {
		s.Disputed[hash] = true
	}
	if s.attested[attempt.Call] {
		cell.AttestedEpoch, cell.AttestedSentUS = max(cell.AttestedEpoch, attempt.Epoch), max(cell.AttestedSentUS, cell.Past(attempt.SentUS))
	}
	switch {
	case performed:
		cell.oldestSentUS = min(cell.oldestSentUS, attempt.SentUS)
		if cell.Past(attempt.SentUS) > cell.Newest.SentUS {
			cell.Newest = attempt
		}
		if answered && attempt.Why == "" && cell.Past(attempt.AnsweredUS) > cell.lastAnswered.AnsweredUS {
			cell.lastAnswered = attempt
		}
		if cell.Past(attempt.SentUS) > cell.NewestAt[attempt.Instance].SentUS {
			cell.NewestAt[attempt.Instance] = attempt
		}
	case voided && onWord:
	case answered && onWord:
		cell.OnWord = append(cell.OnWord, attempt)
	case answered, attempt.Performed:
		cell.lacks(attempt)
		if answered && attempt.AnsweredUS < s.BeganUS {
			s.lacking++
		}
	}
}

// Past returns 0 for a time that has not come yet, which only a wrong clock can have told.
func (c *CellSurvey) Past(us int64) int64 {
	if us > c.NowUS {
		return 0
	}
	return us
}

// IsRecent reports whether a line's task can't have passed its retention.
func (c *CellSurvey) IsRecent(action *outside.Action) bool { return c.IsRecentDespite(action, 0) }

func (c *CellSurvey) IsRecentDespite(action *outside.Action, leadUS int64) bool {
	return TimeOf(action) == 0 || action.AtUS-leadUS > c.expiredUS
}

// LeadOf returns how far the line shows its log's clock to be ahead of the cell's, which may be nil.
func (c *CellSurvey) LeadOf(action *outside.Action) (us int64) {
	if c == nil || action.Call != c.lastAnswered.Call {
		return 0
	}
	return min(TimeOf(action)-c.lastAnswered.AnsweredUS, MaxClockLag.Microseconds())
}

// MayHaveFreedID reports whether a task's id can have been given up between two of its lines. The
// retention may have been shorter then.
func (c *CellSurvey) MayHaveFreedID(fromUS, toUS int64) bool {
	if toUS-fromUS >= c.takenUS {
		return true
	}
	wentEarly := c.NowUS-c.takenUS < fromUS && fromUS <= c.expiredUS
	return wentEarly && toUS > c.expiredUS
}

// MayHaveExpired allows for a shorter retention than the cell knows of, in another cell or before its disks were lost.
func (c *CellSurvey) MayHaveExpired(action *outside.Action) bool {
	return TimeOf(action) != 0 && action.AtUS <= max(c.expiredUS, c.NowUS-c.windowUS)
}

// IsUnbrokenUpTo reports whether the log has the calls that were answered last before that one was sent. It
// is then the log of the controller to which that one went.
func (c *CellSurvey) IsUnbrokenUpTo(attempt onceclient.CallAttempt) bool {
	between := func(sentUS int64) bool { return c.oldestSentUS <= sentUS && sentUS <= attempt.SentUS }
	return c.oldestSentUS < attempt.SentUS && !slices.ContainsFunc(c.lackingSentUS, between)
}

func (c *CellSurvey) lacks(attempt onceclient.CallAttempt) {
	c.lackingSentUS = append(c.lackingSentUS, attempt.SentUS)
	if len(c.Lacking) < maxLacking {
		c.Lacking = append(c.Lacking, attempt)
	}
	if attempt.Stage != onceclient.Answered {
		return
	}
	if c.FirstLacking == nil || attempt.AnsweredUS < c.FirstLacking.AnsweredUS {
		c.FirstLacking = &attempt
	}
	if c.OldestLacking == nil || attempt.Epoch < c.OldestLacking.Epoch {
		c.OldestLacking = &attempt
	}
}

func (s *Survey) Dispute(calls []uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, call := range calls {
		s.Disputed[call] = true
	}
}

func HashOfTask(tenant, id string) uint64 { return xxhash.Sum64String(tenant + "/" + id) }

// LatestUS returns the latest of a time that each cell tells, as far as the named one's clock is sure of it.
func (s *Survey) LatestUS(name string, tell func(name string, cell *CellSurvey) int64) (us int64) {
	for other, cell := range s.Cells {
		latest := tell(other, cell)
		if other != name {
			latest -= CellClockSkew.Microseconds()
		}
		us = max(us, latest)
	}
	return us
}

// CellClockSkew is how far apart two cells' leaders' clocks are taken to be at most.
const CellClockSkew = time.Second

// WhyPerformed is the reason that reconcile gives for a reply from an action log.
const WhyPerformed = "reconcile: the action log shows it performed"
