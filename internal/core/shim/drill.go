package shim

import (
	"slices"
	"time"

	"larchfield.example/unidose/internal/core/callid"
)

// Where each question has a socket to itself, a spare may give a void and the call's own database pass its quizzes.
// So the void is then asked for again, and the socket that repeats it must itself pass the first quiz, which is the proof.
//
// That shows nothing if the server closes the socket first, or if a gateway picks a database for each request. So more questions
// follow, each drawn by lot: the call, or the proof. The one database would give away the call, and the other fail
// the proof. Whatever picks between them without reading the questions therefore survives each with a chance of one half.

const (
	drillLots = 20
	// At a slow system the lots end once the void has been held for this share of a call's time, unless there is a rival.
	drillShare = 2
	// A rival is reckoned with for this many times a call's time after its last sign.
	rivalCalls = 100
)

// A drill is what a void must pass after its quizzes. It has no proof where calls share a socket.
type drill struct {
	proof string
	// asked counts its questions. The first is about the call, and is never left out.
	asked  int
	endsAt time.Duration
	// repeating says that the latest is about the call. A quiz may have that id too, if the shim saw the call answered, and a void fails that one.
	repeating bool
}

// goOnWithDrill is for a void whose questions have all been answered. It reports whether it has another.
func (void *heldVoid) goOnWithDrill() bool {
	d := &void.drill
	if d.proof == "" || d.asked > drillLots || d.asked > 0 && void.isOutOfTime() {
		return false
	}
	d.repeating = d.asked == 0 || void.stream.instance.shim.random.IntN(2) == 0
	if void.lacks = []string{d.proof}; d.repeating {
		void.lacks[0] = void.call
	}
	d.asked++
	void.askAgain()
	return true
}

func (void *heldVoid) isOutOfTime() bool {
	in := void.stream.instance
	return in.shim.now >= void.drill.endsAt && !in.hasRival()
}

func (void *heldVoid) awaitsLot() bool { return void.drill.asked > 1 }

func (in *instance) isDrilling() bool { return slices.ContainsFunc(in.voids, (*heldVoid).awaitsLot) }

// endDrillIfDue keeps a lost lot from costing a void what it has shown.
func (void *heldVoid) endDrillIfDue() (ended bool) {
	if ended = void.awaitsLot() && void.isOutOfTime(); ended {
		void.lacks = nil
		void.report()
	}
	return ended
}

// A rival is a second database at an instance's address.
type rival struct {
	seen   bool
	seenAt time.Duration
	// name is the quiz of the database that was last named.
	name string
}

func (r *rival) note(now time.Duration) { r.seen, r.seenAt = true, now }

// noteChallenge takes the quiz that the answer to one would pass.
func (r *rival) noteChallenge(id, quiz string, now time.Duration) {
	if quiz == "" || callid.IsStore(id) && r.name != "" && quiz != r.name {
		r.note(now)
	}
	if callid.IsStore(id) && quiz != "" {
		r.name = quiz
	}
}

func (in *instance) hasRival() bool {
	return in.rival.seen && in.shim.now-in.rival.seenAt < rivalCalls*in.Call
}
