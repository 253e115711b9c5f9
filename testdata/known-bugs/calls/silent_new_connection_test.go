// Copy to: internal/core/shim

package shim_test

import (
	"slices"
	"testing"

	"larchfield.example/unidose/internal/core/wire"
)

// A system that serves one connection at a time shows a shim the same, and there it must hang up. So a fix has to tell this
// from TestAVoidedCallDoesNotBlockASystemThatServesOneConnectionAtATime. In the control the new connection has a reply.
func TestAVoidedCallIsListenedForThoughANewConnectionIsSilent(t *testing.T) {
	for name, replies := range map[string]bool{"control": true, "silent": false} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			old := r.voidOnItsConnection(slowCall)
			r.vote(3, "late", 1, 2, 3)
			r.replaceConnection()
			r.FromOutside(old, &wire.Reply{Call: "late", Body: []byte("{}")})
			r.vote(1, "next", 1, 2, 3)
			if replies {
				r.reply("next", "{}")
			}
			if r.wait(callTime + silence); slices.Contains(r.hungUp, old) {
				t.Error("it gave up the connection on which a voided call may reply")
			}
		})
	}
}
