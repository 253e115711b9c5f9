package operator

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"larchfield.example/unidose/internal/ops/actionlog"
	"larchfield.example/unidose/once/onceclient"
)

// A call that a log lacks was never performed only if the log is whole, from before the
// call was sent until after the system's restart. Nothing can prove that it is. This file
// looks for each thing that would prove that it is not.
//
// Tasks go on while the operator works, so an honest log lacks the calls that were
// performed after it was read. Only a call that must have been performed before the
// reading, and is not in the log, tells against it.

// ErrNotWhole is why no call is settled as never performed.
var ErrNotWhole = errors.New("the action log is not whole, so nothing was taken for never performed")

// ErrCellMissed is why an attested absence settles nothing. The only sign that the log is cut may be on that cell's disks.
var ErrCellMissed = errors.New("no call was voided for being absent from the log, because only all of the system's cells can show that it is not whole. " +
	"Run this again when they answer, or check each call and use the resolve command")

func (r Reconciliation) checkWhole(absent []onceclient.Doubt, log *reading, counts *laneCounts, s *actionlog.Survey) error {
	for _, err := range []error{checkReplied(absent), r.checkAnswered(s), counts.check(absent), checkTorn(log.torn, absent, r.loggedSinceList(s))} {
		if err != nil {
			return fmt.Errorf("%w: %w. Fetch the whole log again", ErrNotWhole, err)
		}
	}
	return nil
}

// checkReplied looks for a call that the log lacks, though the cell holds its reply. The cell
// would refuse to void that one, but the others may be missing for the same reason.
func checkReplied(absent []onceclient.Doubt) error {
	if i := slices.IndexFunc(absent, func(doubt onceclient.Doubt) bool { return doubt.Reply != nil }); i >= 0 {
		return fmt.Errorf("it lacks %s, which was performed and replied %s", absent[i].Call, absent[i].Reply)
	}
	return nil
}

// checkAnswered looks for a call that the log lacks, and that was either answered before
// the log can have been read, or sent before the system was restarted.
func (r Reconciliation) checkAnswered(s *actionlog.Survey) error {
	for _, name := range slices.Sorted(maps.Keys(s.Cells)) {
		cell := s.Cells[name]
		if call := cell.FirstLacking; call != nil && call.AnsweredUS <= r.readAfterUS(s, name) {
			at := time.UnixMicro(call.AnsweredUS).UTC().Format(time.RFC3339Nano)
			return fmt.Errorf("it lacks %s, which was answered at %s, before the log was read", call.Call, at)
		}
		// An epoch ends with its connection, and a restart ends every connection.
		if call := cell.OldestLacking; call != nil && r.OneConnection && call.Epoch <= cell.AttestedEpoch {
			return fmt.Errorf("it lacks %s, which was answered on a connection from before the restart", call.Call)
		}
		// With no time on the list, the restart may have been what ended the latest epoch.
		// If it was something else, a log that is fetched again will have the call.
		if call := cell.OldestLacking; call != nil && r.OneConnection && !r.listIsDated() && call.Epoch <= cell.EndedEpoch {
			return fmt.Errorf("it lacks %s, which was answered on a connection that has since ended", call.Call)
		}
	}
	return nil
}

// readAfterUS returns a time, by that cell's clock, before which the log was not read.
// It was read after the list was taken, and after each call that it has was sent.
func (r Reconciliation) readAfterUS(s *actionlog.Survey, name string) (us int64) {
	return s.LatestUS(name, func(other string, cell *actionlog.CellSurvey) int64 {
		return max(r.listedUS(other, cell), cell.Newest.SentUS)
	})
}

// restartedAfterUS returns a time, by that cell's clock, such that the log has every call that was
// sent before it and ever performed. A list with no time must not pass for one of just now, which
// would deny a call that was performed after the log was read. The log's newest call stands in.
func (r Reconciliation) restartedAfterUS(s *actionlog.Survey, name string) int64 {
	if !r.listIsDated() {
		return r.readAfterUS(s, name)
	}
	return s.LatestUS(name, r.listedUS)
}

func (r Reconciliation) listIsDated() bool {
	return slices.ContainsFunc(r.VoidAbsent, func(doubt onceclient.Doubt) bool { return doubt.ListedUS > 0 })
}

// listedUS falls back on when the listed calls were sent, for a list that was made by hand.
func (r Reconciliation) listedUS(name string, cell *actionlog.CellSurvey) int64 {
	us := cell.AttestedSentUS
	for _, doubt := range r.VoidAbsent {
		if doubt.Cell == name {
			us = max(us, cell.Past(doubt.ListedUS))
		}
	}
	return us
}

// loggedSinceList reports whether the log has a call that was sent after the list was taken.
func (r Reconciliation) loggedSinceList(s *actionlog.Survey) bool {
	for name, cell := range s.Cells {
		if listed := r.listedUS(name, cell); listed > 0 && cell.Newest.SentUS > listed {
			return true
		}
	}
	return false
}

// checkTorn fails if a torn last line is, or may be, that of an absent call. A log that
// is copied while tasks flow can be torn anywhere, so a line that is too short to say
// whose it is counts only if the log has nothing from after the list.
func checkTorn(torn []byte, absent []onceclient.Doubt, loggedSinceList bool) error {
	start, whole := actionlog.CallOfTorn(torn)
	for _, doubt := range absent {
		if whole && doubt.Call == start || len(torn) > 0 && !whole && !loggedSinceList && strings.HasPrefix(doubt.Call, start) {
			return fmt.Errorf("it ends in a torn line that may be that of %s", doubt.Call)
		}
	}
	return nil
}
