package cli

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"larchfield.example/unidose/internal/core/wire"
)

func TestTheStatedTimeRunsOnWhileACellIsAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		back, ids := time.After(6*time.Minute), map[uint64]bool{}
		err := confirmTime(t.Context(), time.Now(), false, "checked", func(ctx context.Context, act *wire.Act) error {
			ids[act.Id] = true
			select {
			case <-ctx.Done():
				return ctx.Err()
			case <-back:
			}
			if age := time.Since(time.UnixMilli(act.GetConfirmTime().TimeMs)); age < 0 || age > time.Minute {
				t.Errorf("the cell was told a time that was %v old", age)
			}
			return nil
		})
		if err != nil || len(ids) != 1 {
			t.Errorf("it ended with %v, after acts with the ids %v", err, ids)
		}
	})
}

func TestConfirmingTheTimeEndsWithARefusalOrWithThePatience(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		refusal := errors.New("declined")
		if err := confirmTime(ctx, time.Now(), false, "", func(context.Context, *wire.Act) error { return refusal }); err != refusal {
			t.Errorf("a refusal ended as %v", err)
		}
		silent := func(ctx context.Context, _ *wire.Act) error { <-ctx.Done(); return ctx.Err() }
		if err := confirmTime(ctx, time.Now(), false, "", silent); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("silence ended as %v", err)
		}
	})
}

func TestTheStepOfThisConfirmationIsShownIfTheCellRecordedIt(t *testing.T) {
	confirmed := func(id uint64, stepMS *int64) *wire.Act {
		return &wire.Act{Id: id, Kind: &wire.Act_ConfirmTime{ConfirmTime: &wire.ConfirmTime{StepMs: stepMS}}}
	}
	acts := []*wire.Act{confirmed(1, nil), confirmed(2, new(int64(0))), confirmed(3, new(int64(-50_000))), confirmed(4, new(int64(7_200_000)))}
	acts[1].GetConfirmTime().AgedMs = 60_000
	for id, want := range map[uint64]string{1: "", 2: ", which it had already; its histories have aged by 1m0s", 3: ", and set its own back by 50s", 4: ", and moved its own forward by 2h0m0s", 5: ""} {
		if got := describeStep(acts, id); got != want {
			t.Errorf("act %d is described as %q, want %q", id, got, want)
		}
	}
}
