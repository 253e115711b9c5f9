package operator

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"sync"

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
	// maxLoggedTenants keeps a query short. A log with more that its instance does not list is held against every record.
	maxLoggedTenants = 64
)

// A survey holds a log against every attempt that the cells remember.
type survey struct {
	// maySpeakForAnother says that a void in the log may be about a call that a predecessor had.
	maySpeakForAnother bool

	log      *logIndex
	attested map[string]bool
	// instance names the one whose log it is, or is nil if log has them all. stray is a call that the log has, and that went to another.
	instance *string
	stray    onceclient.CallAttempt
	// beganUS is when the reading of the log began. Even one that is still being written lacks later calls.
	beganUS int64
	// onlyLogged says that nothing rests on a call's absence from the log. unread then counts the records that were not needed.
	onlyLogged bool
	unread     uint64

	// urls has the replica by which each cell was asked.
	urls map[string]string

	mutex sync.Mutex
	cells map[string]*cellSurvey
	// disputed has the calls of which the log may say other than their cell believes.
	disputed map[uint64]bool
	// lacking counts the calls that were answered before beganUS, and that the log lacks.
	lacking int
}

// A cellSurvey has what one cell's attempts show of whether the log is whole.
type cellSurvey struct {
	rememberedUS int64
	// nowUS is the latest time that the cell has told. The next three are as in its first page.
	nowUS, takenUS, expiredUS, windowUS int64
	// fencedAt is the last position that it remembers, if it is fenced, and fencedAdmission the last admission.
	fencedAt, fencedAdmission uint64
	// witnesses are as in its first page.
	witnesses []onceclient.ShimWitness
	// endedEpoch is the latest that was over when the survey began.
	endedEpoch uint64
	// newest is the last to be sent of the calls that the log has. newestAt has that of each instance.
	newest   onceclient.CallAttempt
	newestAt map[string]onceclient.CallAttempt
	// lastAnswered is the last to be answered of them.
	lastAnswered onceclient.CallAttempt
	// attestedEpoch and attestedSentUS are the latest among the attested calls.
	attestedEpoch  uint64
	attestedSentUS int64
	// lacking has some of the calls that were performed, and that the log lacks. Of those that were
	// answered, the next two are the one that was answered first and the one with the lowest epoch.
	lacking                     []onceclient.CallAttempt
	firstLacking, oldestLacking *onceclient.CallAttempt
	// oldestSentUS is when the first of the calls that the log has was sent, and lackingSentUS when each that it lacks was.
	oldestSentUS  int64
	lackingSentUS []int64
	// onWord has the calls that a person said were performed, and that the log lacks.
	onWord []onceclient.CallAttempt
	// unfinished has the tasks that have not ended, by hashOfTask. firstInFlight is the lowest
	// position among those that have not been parked.
	unfinished    map[uint64]bool
	firstInFlight uint64
	// unplaced has those of them that have no position.
	unplaced map[uint64]bool
	// pending has those that no replay has placed.
	pending map[uint64]onceclient.Unfinished
	// brought has the hashes of the calls whose records came with a move, if it is fenced, and whether each is Complete.
	brought map[uint64]bool
}

// A lister reads one page of a cell's attempts.
type lister func(ctx context.Context, cell string, after uint64, parked string) (onceclient.CallAttempts, error)

// listNarrowly names the tenants that the log has, since it may be another instance's.
func listNarrowly(ctx context.Context, service Service, replicaURL, label string, after uint64, parked string, logged map[string]bool) (onceclient.CallAttempts, error) {
	if len(logged) > maxLoggedTenants {
		return listAttempts(ctx, service, replicaURL, label, after, parked)
	}
	return service.NarrowAttempts(ctx, replicaURL, label, after, parked, slices.Sorted(maps.Keys(logged)))
}

func listAttempts(ctx context.Context, service Service, replicaURL, system string, after uint64, parked string) (onceclient.CallAttempts, error) {
	if parked != "" {
		return service.ParkedAttempts(ctx, replicaURL, system, parked)
	}
	return service.CallAttempts(ctx, replicaURL, system, after)
}

func newSurvey(log *logIndex, attested map[string]bool) *survey {
	return &survey{log: log, attested: attested, urls: map[string]string{}, cells: map[string]*cellSurvey{}, disputed: log.selfContradicting()}
}

// run uses only the caller's goroutine if it is serial.
func (s *survey) run(outer context.Context, cells []string, serial bool, list lister) error {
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
		s.urls[first.Cell] = cell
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
func (s *survey) hasSeenEnough() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.onlyLogged && s.log.unmet == 0 && len(s.log.unmetVoids) == 0
}

func (s *survey) take(page onceclient.CallAttempts) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	cell := s.cells[page.Cell]
	if cell == nil {
		cell = &cellSurvey{
			takenUS: page.TakenUS, expiredUS: page.ExpiredUS, endedEpoch: page.EndedEpoch, fencedAt: page.FencedAt, fencedAdmission: page.FencedAdmission,
			rememberedUS: page.RememberedUS, witnesses: page.Witnesses, windowUS: cmp.Or(page.WindowUS, page.TakenUS), brought: map[uint64]bool{}, pending: map[uint64]onceclient.Unfinished{},
			unfinished: map[uint64]bool{}, unplaced: map[uint64]bool{}, firstInFlight: math.MaxUint64, oldestSentUS: math.MaxInt64, newestAt: map[string]onceclient.CallAttempt{},
		}
		s.cells[page.Cell] = cell
	}
	cell.nowUS = max(cell.nowUS, page.NowUS)
	for _, task := range page.Unfinished {
		if cell.unfinished[hashOfTask(task.Tenant, task.ID)] = true; !task.Parked && task.Position != 0 {
			cell.firstInFlight = min(cell.firstInFlight, task.Position)
		}
		if task.Position <= cell.fencedAt {
			cell.pending[hashOfTask(task.Tenant, task.ID)] = task
		}
		if task.Position == 0 {
			cell.unplaced[hashOfTask(task.Tenant, task.ID)] = true
		}
	}
	for _, attempt := range page.Brought {
		cell.brought[xxhash.Sum64String(attempt.Call)] = attempt.Complete
	}
	for _, attempt := range page.Attempts {
		s.takeAttempt(cell, attempt)
	}
}

func (s *survey) takeAttempt(cell *cellSurvey, attempt onceclient.CallAttempt) {
	hash, answered := xxhash.Sum64String(attempt.Call), attempt.Stage == onceclient.Answered
	if s.instance != nil && attempt.Instance != *s.instance {
		if s.log.lacksMeeting(hash) {
			s.stray = attempt
		}
		return
	}
	performed, voided := s.log.meet(hash, answered)
	if s.maySpeakForAnother && !performed {
		voided = false
	}
	// A reply that an earlier reconcile took from the log is the system's own word.
	onWord := attempt.Why != "" && attempt.Why != whyPerformed
	if attempt.Stage == onceclient.Void && performed || answered && (voided || onWord && performed) {
		s.disputed[hash] = true
	}
	if s.attested[attempt.Call] {
		cell.attestedEpoch, cell.attestedSentUS = max(cell.attestedEpoch, attempt.Epoch), max(cell.attestedSentUS, cell.past(attempt.SentUS))
	}
	switch {
	case performed:
		cell.oldestSentUS = min(cell.oldestSentUS, attempt.SentUS)
		if cell.past(attempt.SentUS) > cell.newest.SentUS {
			cell.newest = attempt
		}
		if answered && attempt.Why == "" && cell.past(attempt.AnsweredUS) > cell.lastAnswered.AnsweredUS {
			cell.lastAnswered = attempt
		}
		if cell.past(attempt.SentUS) > cell.newestAt[attempt.Instance].SentUS {
			cell.newestAt[attempt.Instance] = attempt
		}
	case voided && onWord:
	case answered && onWord:
		cell.onWord = append(cell.onWord, attempt)
	case answered, attempt.Performed:
		cell.lacks(attempt)
		if answered && attempt.AnsweredUS < s.beganUS {
			s.lacking++
		}
	}
}

// past returns 0 for a time that has not come yet, which only a wrong clock can have told.
func (c *cellSurvey) past(us int64) int64 {
	if us > c.nowUS {
		return 0
	}
	return us
}

// isRecent reports whether a line's task can't have passed its retention.
func (c *cellSurvey) isRecent(action *outside.Action) bool { return c.isRecentDespite(action, 0) }

func (c *cellSurvey) isRecentDespite(action *outside.Action, leadUS int64) bool {
	return timeOf(action) == 0 || action.AtUS-leadUS > c.expiredUS
}

// leadOf returns how far the line shows its log's clock to be ahead of the cell's, which may be nil.
func (c *cellSurvey) leadOf(action *outside.Action) (us int64) {
	if c == nil || action.Call != c.lastAnswered.Call {
		return 0
	}
	return min(timeOf(action)-c.lastAnswered.AnsweredUS, maxClockLag.Microseconds())
}

// mayHaveFreedID reports whether a task's id can have been given up between two of its lines. The
// retention may have been shorter then.
func (c *cellSurvey) mayHaveFreedID(fromUS, toUS int64) bool {
	if toUS-fromUS >= c.takenUS {
		return true
	}
	wentEarly := c.nowUS-c.takenUS < fromUS && fromUS <= c.expiredUS
	return wentEarly && toUS > c.expiredUS
}

// mayHaveExpired allows for a shorter retention than the cell knows of, in another cell or before its disks were lost.
func (c *cellSurvey) mayHaveExpired(action *outside.Action) bool {
	return timeOf(action) != 0 && action.AtUS <= max(c.expiredUS, c.nowUS-c.windowUS)
}

// isUnbrokenUpTo reports whether the log has the calls that were answered last before that one was sent. It
// is then the log of the controller to which that one went.
func (c *cellSurvey) isUnbrokenUpTo(attempt onceclient.CallAttempt) bool {
	between := func(sentUS int64) bool { return c.oldestSentUS <= sentUS && sentUS <= attempt.SentUS }
	return c.oldestSentUS < attempt.SentUS && !slices.ContainsFunc(c.lackingSentUS, between)
}

func (c *cellSurvey) lacks(attempt onceclient.CallAttempt) {
	c.lackingSentUS = append(c.lackingSentUS, attempt.SentUS)
	if len(c.lacking) < maxLacking {
		c.lacking = append(c.lacking, attempt)
	}
	if attempt.Stage != onceclient.Answered {
		return
	}
	if c.firstLacking == nil || attempt.AnsweredUS < c.firstLacking.AnsweredUS {
		c.firstLacking = &attempt
	}
	if c.oldestLacking == nil || attempt.Epoch < c.oldestLacking.Epoch {
		c.oldestLacking = &attempt
	}
}
