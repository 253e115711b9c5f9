package sim

import (
	"fmt"
	"testing"
	"time"
)

// The order reaches the leader as it thaws, before any heartbeat does. No other leader can be elected meanwhile.
func TestALeaderThatWasFrozenDatesNoOrderEarly(t *testing.T) {
	for _, c := range []struct {
		// downFor is how long two replicas have been down when the freeze begins, and wait how long the client waits.
		frozen, downFor, wait time.Duration
		// cut, unless zero, keeps the peers' messages from the leader until so long after its thaw. It keeps the lead if that is short.
		cut time.Duration
		// behind is how long its wall clock stays wrong after that.
		behind time.Duration
	}{
		{10 * time.Second, time.Second, time.Second, 200 * ms, 0},
		{10 * time.Second, time.Second, 0, 0, 200 * ms},
		{10 * time.Second, 0, time.Second, 0, 200 * ms},
		{3 * time.Second, 0, 0, 200 * ms, 0},
		{10 * time.Second, time.Second, time.Second, ms, time.Second},
		{1500 * ms, time.Second, time.Second, 0, 200 * ms},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			play(t, defaultSetup(), func(s scene) {
				replicas := s.cell.leaderFirst()
				leader, mend := replicas[0], func() {}
				replicas[3].pause()
				replicas[4].pause()
				s.wait(c.downFor)
				if leader.pause(); c.cut != 0 {
					mend = s.cut(processesOf(replicas[1:]...), processesOf(leader))
				}
				s.wait(c.frozen)
				o, sentAt := s.order(plainDrug), s.clock()
				s.put(o, leader, c.wait, func() { s.place(o) })
				s.wait(10 * ms)
				leader.jumpCounter(-c.frozen)
				leader.resume()
				s.wait(c.cut)
				mend()
				s.wait(c.behind)
				leader.setClock(0)
				replicas[3].resume()
				replicas[4].resume()
				s.awaitDispensed(o)
				startMS := s.cell.furthest().WindowStartMS("")
				lookback := time.Duration(s.cell.furthest().NowMS()-startMS)*ms - s.setup.window
				early := sentAt.Sub(time.UnixMilli(o.record.AdmittedMs))
				s.expect(early <= clocksAgree && early-lookback <= mostEarly, "it is dated %v before it was sent, and the window is %v longer", early, lookback)
			})
		})
	}
}

// Three replicas commit the order, and their leader is lost before its next entry. One of them then loses its disk, as does one that never had it.
func TestReplicasThatHaveLostTheirDisksDateNoOrderAnew(t *testing.T) {
	play(t, defaultSetup(), func(s scene) {
		replicas := s.cell.leaderFirst()
		leader := replicas[0]
		replicas[3].crash()
		replicas[4].crash()
		s.wait(time.Second)
		o, sentAt := s.order(plainDrug), s.clock()
		s.put(o, leader, time.Second, func() { s.place(o) })
		s.await("the order's admission", func() bool { return leader.engine().LastAdmission() > 0 })
		leader.crash()
		replicas[2].crash()
		s.wait(8 * time.Second)
		replicas[2].swapDisk(blankDisk())
		replicas[3].swapDisk(blankDisk())
		for _, r := range []*replicaNode{leader, replicas[2], replicas[3], replicas[4]} {
			r.start()
		}
		s.await("the order's end", func() bool { return o.record != nil && o.record.EndedMs != 0 })
		late := time.UnixMilli(o.record.AdmittedMs).Sub(sentAt)
		s.expect(late <= clocksAgree, "it is dated %v after it was sent", late)
	})
}
