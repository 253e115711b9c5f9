// Package invariant stops a core whose own reasoning has proved false.
//
// An assertion is never a check of input. Whatever a client, a shim or a peer sends must
// be refused before it can trip one, because every replica applies the same entry and
// all five would stop. So a violation is a bug in the core, and to stop is safer than to
// go on making calls that can't be taken back.
//
// Each core asserts what is cheap as it goes. It also has a method Verify, which recounts
// everything and is too slow for production. The simulator and the tests call that.
package invariant

// Violation is what an assertion panics with. It says what should have been true.
type Violation string

func (v Violation) Error() string { return "an invariant is broken: " + string(v) }

// Assert panics unless the claim holds.
func Assert(holds bool, claim string) {
	if !holds {
		panic(Violation(claim))
	}
}
