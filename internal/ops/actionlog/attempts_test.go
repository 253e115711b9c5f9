package actionlog

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"larchfield.example/unidose/internal/core/outside"
	"larchfield.example/unidose/once/onceclient"
)

func TestASurveyLeavesOldRecordsUnreadOnlyIfNothingCanRestOnThem(t *testing.T) {
	const runs = 500
	for name, c := range map[string]struct {
		performed, voided      []int
		onlyLogged, wantUnread bool
	}{
		"the latest calls":       {performed: []int{runs - 1, runs - 1, runs - 2}, onlyLogged: true, wantUnread: true},
		"an old call too":        {performed: []int{runs - 1, 1}, onlyLogged: true},
		"an old void too":        {performed: []int{runs - 1}, voided: []int{1}, onlyLogged: true},
		"an absence is attested": {performed: []int{runs - 1}},
	} {
		log := NewIndex()
		for _, n := range c.performed {
			log.Add(&outside.Action{Call: fmt.Sprint(n), Reply: []byte("{}")})
		}
		for _, n := range c.voided {
			log.Add(&outside.Action{Call: fmt.Sprint(n), Void: true})
		}
		log.Seal()
		s := NewSurvey(log, nil)
		s.OnlyLogged = c.onlyLogged
		var err error
		synctest.Test(t, func(t *testing.T) {
			err = s.Run(t.Context(), []string{"a"}, false, func(_ context.Context, _ string, after uint64, _ string) (onceclient.CallAttempts, error) {
				time.Sleep(time.Millisecond)
				attempts := []onceclient.CallAttempt{{Call: fmt.Sprint(after / surveySlots), Stage: onceclient.Answered}}
				return onceclient.CallAttempts{Cell: "a", Attempts: attempts, Through: after + surveySlots, Last: runs * surveySlots}, nil
			})
		})
		if got := s.Coverage(false); err != nil || got.Matched != got.Lines || (got.Unread > 0) != c.wantUnread {
			t.Errorf("%s: %+v, %v", name, got, err)
		}
	}
}
