package operator

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/outside"
	"larchfield.example/unidose/internal/ops/actionlog"
	"larchfield.example/unidose/once/onceclient"
)

// maxSubmitting is low because each piece of evidence costs its cell a read of the disk.
const maxSubmitting = 32

// submitDisputed shows the cells all that the log says of the disputed calls, and each performed
// call that none of them has listed. It is the cell that decides whether there has been an incident,
// as it does for a late reply. The survey can't: it misses the tasks that were moving meanwhile.
func (r Reconciliation) submitDisputed(ctx context.Context, submitting *submitter, s *actionlog.Survey) error {
	unlisted := slices.Contains(s.Log.Met, actionlog.Unmet) && slices.ContainsFunc(r.App.Rules.Calls(), func(spec engine.CallSpec) bool {
		return callid.System(spec.Name) == r.System && !spec.Harmless
	})
	if len(s.Disputed) == 0 && !unlisted {
		return nil
	}
	disputed, seen := actionlog.Findings{}, map[uint64]bool{}
	heirs := &heirs{submitting: submitting, survey: s, homes: map[string]func(string) string{}}
	var leadUS int64
	var mayBeUnexplained bool
	err := r.readAgain(s, func(action *outside.Action, cell *actionlog.CellSurvey) error {
		leadUS = max(leadUS, cell.LeadOf(action))
		switch {
		case s.Disputed[xxhash.Sum64String(action.Call)]:
			return disputed.Add(action, seen)
		case !r.isUnlisted(s, action):
		case cell != nil:
			mayBeUnexplained = mayBeUnexplained || cell.IsRecent(action)
		case r.isOfRemovedCell(action) && heirs.inherit(ctx, action):
			submitting.submitAlone(ctx, action)
		}
		return nil
	})
	if err != nil {
		return err
	}
	for _, evidence := range disputed {
		submitting.submit(ctx, evidence)
	}
	if !mayBeUnexplained {
		return nil
	}
	return r.readAgain(s, func(action *outside.Action, cell *actionlog.CellSurvey) error {
		if cell != nil && r.isUnlisted(s, action) && cell.IsRecentDespite(action, leadUS) {
			submitting.submitAlone(ctx, action)
		}
		return nil
	})
}

// readAgain gives each line with the cell that made its call, or with nil if that was not surveyed.
func (r Reconciliation) readAgain(s *actionlog.Survey, each func(*outside.Action, *actionlog.CellSurvey) error) error {
	if _, err := r.Log.Seek(0, io.SeekStart); err != nil {
		return fmt.Errorf("the action log must be read twice, so it must be a file: %w", err)
	}
	_, err := actionlog.Read(r.App, r.System, r.Log, func(action *outside.Action, _ actionlog.Extent) error {
		origin, _ := callid.Origin(action.Call)
		return each(action, s.Cells[origin])
	})
	return err
}

func (r Reconciliation) isUnlisted(s *actionlog.Survey, action *outside.Action) bool {
	hash := xxhash.Sum64String(action.Call)
	return actionlog.Performed(action) && s.Log.LacksMeeting(hash) && !s.Disputed[hash] && !actionlog.IsHarmless(r.App, action.Call)
}

// isOfRemovedCell is false for a cell that is configured and was not surveyed, which may well have the record.
func (r Reconciliation) isOfRemovedCell(action *outside.Action) bool {
	origin, _ := callid.Origin(action.Call)
	return !slices.Contains(r.Configured, origin) && engine.IsCallID(r.App.Rules, action.Call)
}

// submitNeverPerformed holds a log's silence against the people who resolved a call as performed.
// That is proof only if the log is whole, and the call was sent before the attested restart. A void
// line is proof if it is from the controller that had the call.
func (r Reconciliation) submitNeverPerformed(ctx context.Context, submitting *submitter, log *reading, counts *laneCounts, s *actionlog.Survey) error {
	var voided, never []onceclient.Doubt
	for _, name := range slices.Sorted(maps.Keys(s.Cells)) {
		for _, attempt := range s.Cells[name].OnWord {
			switch {
			case actionlog.IsHarmless(r.App, attempt.Call):
			case log.Voided[xxhash.Sum64String(attempt.Call)] && s.Cells[name].IsUnbrokenUpTo(attempt):
				voided = append(voided, onceclient.Doubt{Call: attempt.Call})
			case r.VoidAbsent != nil && attempt.SentUS < r.restartedAfterUS(s, name):
				never = append(never, onceclient.Doubt{Call: attempt.Call})
			case r.Unconfirmed != nil:
				r.Unconfirmed(attempt.Call)
			}
		}
	}
	if len(never) > 0 {
		if err := r.checkWhole(never, log, counts, s); err != nil {
			return err
		}
	}
	// What the log has of a call's earlier attempts may bear a resolution out, so that goes first.
	_ = submitting.Wait() // It keeps its error for the last Wait.
	for _, doubt := range slices.Concat(voided, never) {
		submitting.submit(ctx, &onceclient.Evidence{Call: doubt.Call, Void: true})
	}
	return nil
}

// A submitter goes on after an error, since one tenant's full share must not stop the evidence of the others.
type submitter struct {
	Reconciliation
	errgroup.Group
	service Service
	// refused has the tenants whose evidence is not taken, for now (true) or with this token (false).
	refused sync.Map
}

func (r Reconciliation) newSubmitter(service Service) *submitter {
	s := &submitter{Reconciliation: r, service: service}
	s.SetLimit(maxSubmitting)
	return s
}

func (s *submitter) submit(ctx context.Context, evidence *onceclient.Evidence) {
	call := evidence.Call
	tenant, id, system := callid.Parse(call)
	if _, refused := s.refused.Load(tenant); refused || system != s.System || app.CheckName("tenant", tenant) != nil || app.CheckTaskID("id", id) != nil {
		return // The system has other callers too.
	}
	evidence.Instance = s.Instance
	for i, reply := range evidence.Replies {
		evidence.Replies[i] = actionlog.AsEvidence(s.App, call, reply)
	}
	s.Go(func() error {
		ctx, cancel := s.patiently(ctx)
		defer cancel()
		err := s.service.SubmitEvidence(ctx, tenant, id, *evidence)
		if err == nil {
			return nil
		}
		if problem, ok := errors.AsType[*onceclient.Problem](err); ok && problem.Status == http.StatusForbidden {
			s.refused.LoadOrStore(tenant, false)
			return nil // Like doubts, the calls of tenants that the token lacks are left out.
		}
		s.refused.Store(tenant, true)
		return fmt.Errorf("%s: %w", call, err)
	})
}

func (s *submitter) submitAlone(ctx context.Context, action *outside.Action) {
	alone := actionlog.Findings{}
	_ = alone.Add(action, map[uint64]bool{}) // It refuses only a line that was not performed.
	s.submit(ctx, alone[action.Call])
}

// holdsBack reports whether a void must wait for evidence that has yet to be taken. That of another
// tenant, which may have moved to a cell that is down, can say nothing of its call.
func (s *submitter) holdsBack(void verdict) bool {
	tenant, _ := void.doubt.Task()
	forNow, _ := s.refused.Load(tenant)
	return forNow == true
}

func (r Reconciliation) countIncidents(ctx context.Context, service Service) (count int, err error) {
	ctx, cancel := r.patiently(ctx)
	defer cancel()
	incidents, err := service.Incidents(ctx, false)
	for _, incident := range incidents {
		if incident.System == r.System {
			count++
		}
	}
	if _, partial := errors.AsType[*onceclient.UnreachedError](err); partial {
		return count, nil // The list of doubts has shown which cells are missed.
	}
	return count, err
}
