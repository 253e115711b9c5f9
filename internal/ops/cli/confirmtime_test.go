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
