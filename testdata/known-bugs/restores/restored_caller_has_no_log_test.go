// Copy to: e2e

package e2e

import "testing"

// The callee has a record of every call, so nothing need be taken on the operator's word.
func TestARestoredCallerLearnsItsLostCallsFromItsCallee(t *testing.T) {
	c := startChain(t, nil)
	restore := c.checkout.backUp()
	c.mustBuy("lost")
	restore()
	c.checkout.unfence(true, "")
}
