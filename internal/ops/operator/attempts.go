package operator

import (
	"context"
	"sync"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"larchfield.example/unidose/once/onceclient"
)

const (
	// A cell's records are read in runs of surveySlots, a few runs at a time.
	surveySlots = 1 << 13
	surveyors   = 8
)

// A survey holds a log against every attempt that the cells remember.
type survey struct {
	log      *logIndex
	attested map[string]bool

	mutex sync.Mutex
	cells map[string]*cellSurvey
	// disputed has the calls of which the log may say other than their cell believes.
	disputed map[uint64]bool
}

// A cellSurvey has what one cell's attempts show of whether the log is whole.
type cellSurvey struct {
	// nowUS is the latest time that the cell has told.
	nowUS int64
	// endedEpoch is the latest that was over when the survey began.
	endedEpoch uint64
	// lastSentUS is when the newest call that the log has was sent.
	lastSentUS int64
	// attestedEpoch and attestedSentUS are the latest among the attested calls.
	attestedEpoch  uint64
	attestedSentUS int64
	// Of the answered calls that the log lacks, these are the one that was answered first
	// and the one with the lowest epoch.
	firstLacking, oldestLacking *onceclient.CallAttempt
}

func (r Reconciliation) survey(ctx context.Context, service Service, log *logIndex) (*survey, error) {
	s := &survey{log: log, attested: callsOf(r.VoidAbsent), cells: map[string]*cellSurvey{}, disputed: log.selfContradicting()}
	reading, ctx := errgroup.WithContext(ctx)
	reading.SetLimit(surveyors)
	readPage := func(cell string, after uint64) (page onceclient.CallAttempts, err error) {
		ctx, cancel := r.patiently(ctx)
		defer cancel()
		if page, err = service.CallAttempts(ctx, cell, r.System, after); err == nil {
			s.take(page)
		}
		return page, err
	}
	for _, cell := range r.Cells {
		// The first page has the tasks in flight, so those that end after it are not needed.
		first, err := readPage(cell, 0)
		if err != nil {
			reading.Go(func() error { return err })
			break
		}
		for start := first.Through; start < first.Last && ctx.Err() == nil; start += surveySlots {
			reading.Go(func() error {
				for after := start; after < min(start+surveySlots, first.Last); {
					page, err := readPage(cell, after)
					if err != nil {
						return err
					}
					after = page.Through
				}
				return nil
			})
		}
	}
	return s, reading.Wait()
}

func (s *survey) take(page onceclient.CallAttempts) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	cell := s.cells[page.Cell]
	if cell == nil {
		cell = &cellSurvey{endedEpoch: page.EndedEpoch}
		s.cells[page.Cell] = cell
	}
	cell.nowUS = max(cell.nowUS, page.NowUS)
	for _, attempt := range page.Attempts {
		if attempt.Why == whyStranded {
			continue // The log may have its reply under the id of another attempt.
		}
		hash := xxhash.Sum64String(attempt.Call)
		performed, voided := s.log.find(hash)
		answered := attempt.Stage == onceclient.Answered
		// A reply that an earlier reconcile took from the log is the system's own word.
		onWord := attempt.Why != "" && attempt.Why != whyPerformed
		if attempt.Stage == onceclient.Void && performed || answered && (voided || onWord && performed) {
			s.disputed[hash] = true
		}
		if s.attested[attempt.Call] {
			cell.attestedEpoch, cell.attestedSentUS = max(cell.attestedEpoch, attempt.Epoch), max(cell.attestedSentUS, cell.past(attempt.SentUS))
		}
		if performed {
			cell.lastSentUS = max(cell.lastSentUS, cell.past(attempt.SentUS))
		} else if answered && !onWord && !voided {
			cell.lacks(attempt)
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

func (c *cellSurvey) lacks(attempt onceclient.CallAttempt) {
	if c.firstLacking == nil || attempt.AnsweredUS < c.firstLacking.AnsweredUS {
		c.firstLacking = &attempt
	}
	if c.oldestLacking == nil || attempt.Epoch < c.oldestLacking.Epoch {
		c.oldestLacking = &attempt
	}
}
