package trial

import (
	"context"
	"errors"
	"fmt"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/wire/batch"
)

// namesStore asks on two connections and under two ids, as a shim does.
func (t *Trial) namesStore(ctx context.Context, _ outcome) error {
	first, err := t.askStore(ctx, callid.AskStore)
	if err != nil {
		return err
	}
	second, err := t.askStore(ctx, callid.StorePrefix+"trial")
	if err != nil {
		return err
	}
	if first != second {
		return errors.New("it gave two different names")
	}
	t.say("  (Try again after a restart, which must keep that name, and on a copy of the database, which must have another.)")
	return nil
}

func (t *Trial) askStore(ctx context.Context, id string) (name string, err error) {
	answer := t.exchange(ctx, &batch.Vote{Call: id})
	if answer.err != nil {
		return "", fmt.Errorf("it gave no name: %w", answer.err)
	}
	if name = engine.RefOf(answer.reply); name == "" {
		return "", errors.New("the reply has no ref")
	}
	return name, nil
}
