// Copy to: internal/core/engine

package engine_test

import (
	"testing"

	"larchfield.example/unidose/internal/core/engine"
	et "larchfield.example/unidose/internal/core/engine/enginetest"
)

func TestASecondReleaseCountsThoughItsReplyHasABadCountOfTheBin(t *testing.T) {
	c := et.New(t)
	call := doubtFour(c)
	c.ReplyTo(call, `{"ref":"r1","released":true,"remaining":96}`)
	replyUnasked(c, call, `{"ref":"r2","released":true,"remaining":"many"}`)
	wantIncidents(t, c, 8, engine.PerformedTwice)
}
