package sim

import (
	"slices"
	"testing"
	"time"
)

// speculating keeps epochs open while a script takes the cell apart.
func speculating() setup {
	s := defaultSetup()
	s.speculate, s.silence = true, 5*time.Second
	return s
}

// The shim is a learner that no suspect asks. Without the fence in trust.go, it
// forwards here a call whose entry the next leader lacks.
func TestALateAppendCannotCompleteTheVotesOfTwoLostDisks(t *testing.T) {
	play(t, speculating(), func(s scene) {
		replicas := s.cell.leaderFirst()
		voters, late, ignorant := replicas[:2], replicas[2], replicas[3:]
		term := late.status().Term

		// Two replicas vote. The appends for a third are held up on their way.
		mend := s.part(processesOf(voters...), processesOf(ignorant...))
		late.pause()
		o := s.order(plainDrug)
		s.put(o, voters[0], time.Second, func() {})
		s.wait(20 * ms)
		heldUp := late.inbox
		late.inbox = nil

		// Both lose their disks, and a third its marker, so the cell needs floors.
		ignorant[0].losePower()
		ignorant[0].start()
		for _, r := range voters {
			r.swapDisk(blankDisk())
			r.start()
		}
		mend()
		late.resume()

		// The appends arrive when the others are about to go on without them.
		others := append(processesOf(voters...), processesOf(ignorant...)...)
		s.catch(func() bool { return s.cell.count(past(term)) > 0 })
		mend = s.part(others, processesOf(late))
		late.inbox, late.paused = heldUp, true
		late.resume()
		s.wait(2 * time.Second)
		mend()
		s.expectCallOnlyIfAdmitted(o)
	})
}

// This is figure 8 of the Raft paper, which random seeds don't reach.
func TestThreeVotesOfDifferentTermsForwardNothing(t *testing.T) {
	play(t, speculating(), func(s scene) {
		replicas := s.cell.leaderFirst()
		pair, trio := replicas[:2], replicas[2:]

		// Two replicas vote, while the others elect a rival that writes only to itself.
		mend := s.part(processesOf(pair...), processesOf(trio...))
		o := s.order(plainDrug)
		s.put(o, pair[0], time.Second, func() {})
		rival, deaf, mendRival := s.electUnheard(pair[0].status().Term, trio)
		s.wait(2 * time.Second)

		// One of the two is elected again, and gets the entry a third vote in its term.
		mend()
		mend = s.part(processesOf(rival, deaf[0]), processesOf(pair[0], pair[1], deaf[1]))
		second, _, mendSecond := s.electUnheard(rival.status().Term, []*replicaNode{pair[0], pair[1], deaf[1]})
		mendSecond()
		stale := pair[1-slices.Index(pair, second)]
		mendSecond = s.part(processesOf(second), processesOf(stale))
		s.wait(200 * ms)

		// The rival comes back, and overwrites the entry.
		mendSecond()
		mendRival()
		mend()
		mend = s.part(processesOf(second, deaf[1]), processesOf(rival, deaf[0], stale))
		s.await("the rival serves", func() bool { return rival.status().Serving })
		mend()
		s.expectCallOnlyIfAdmitted(o)
	})
}

func past(term uint64) func(*replicaNode) bool {
	return func(r *replicaNode) bool { return r.status().Term > term }
}

// catch is await for a moment that passes within a hop.
func (s scene) catch(moment func() bool) {
	s.t.Helper()
	for end := s.now + recoveryLimit; !moment(); s.wait(20 * us) {
		s.expect(s.now < end, "the moment never came")
	}
}

// electUnheard lets three replicas elect a leader after that term, and cuts its
// links to the other two before it can send them an entry.
func (s scene) electUnheard(term uint64, three []*replicaNode) (leader *replicaNode, others []*replicaNode, mend func()) {
	s.t.Helper()
	s.catch(func() bool {
		votedFor := three[0].disk.head.GetVote()
		if slices.ContainsFunc(three, func(r *replicaNode) bool { return r.disk.head.GetTerm() <= term || r.disk.head.GetVote() != votedFor }) || votedFor == 0 {
			return false
		}
		leader = s.cell.replicas[votedFor-1]
		return true
	})
	others = slices.DeleteFunc(slices.Clone(three), func(r *replicaNode) bool { return r == leader })
	mendLinks := s.cut(processesOf(leader), processesOf(others...))
	mendOthers := s.part(processesOf(others[0]), processesOf(others[1]))
	s.catch(func() bool { return leader.status().Leader == leader.id })
	return leader, others, func() { mendLinks(); mendOthers() }
}

// expectCallOnlyIfAdmitted is for a cell that was offered one order, once.
func (s scene) expectCallOnlyIfAdmitted(o *order) {
	s.t.Helper()
	s.await("all five serve", func() bool {
		return s.cell.count(func(r *replicaNode) bool { return r.status().Serving }) == len(s.cell.replicas)
	})
	s.wait(time.Second)
	calls, admitted := s.performed("formulary", o), s.cell.replicas[0].core.Engine().LastPosition()
	s.expect(calls == int(admitted), "%d calls were made for %d orders", calls, admitted)
	s.place(o)
	s.awaitDispensed(o)
}
