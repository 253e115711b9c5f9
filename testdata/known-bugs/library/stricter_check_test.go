// Copy to: once

package once_test

import (
	"errors"
	"testing"

	"larchfield.example/unidose/internal/core/engine"
)

// A refusal as malformed says that nothing was admitted, so its sender might use another id.
func TestAResendIsKnownThoughANewBuildsCheckRefusesIt(t *testing.T) {
	c := start(t, debiting(debit))
	c.submit("1", transfer{"a", "b", 13})
	c.reply("1", debit, yes)
	stricter := debiting(debit)
	stricter.Check = func(transfer) error { return errors.New("too small") }
	c.upgrade(stricter)
	if refusal := c.submit("1", transfer{"a", "b", 13}); refusal == engine.Malformed {
		t.Error("the resend of a task that is done was refused as malformed")
	}
}
