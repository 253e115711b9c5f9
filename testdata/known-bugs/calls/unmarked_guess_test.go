// Copy to: internal/core/engine

package engine_test

import (
	"testing"

	"larchfield.example/unidose/internal/core/engine"
	et "larchfield.example/unidose/internal/core/engine/enginetest"
)

// The guess is posted directly, with a ref that lacks "manual:". One dose left, and the shim heard its reply twice.
func TestACopyThatOvertakesItsReplyIsNoSecondDoseAfterAnUnmarkedGuess(t *testing.T) {
	c := et.New(t)
	call, reply := doubtFour(c), releasedAs(`"ref":"one"`)
	resolveAs(t, c, call, `{"ref":"guess","released":true,"remaining":50}`)
	replyUnasked(c, call, reply)
	c.ReplyTo(call, reply)
	wantIncidents(t, c, 4, engine.DifferentReply)
}
