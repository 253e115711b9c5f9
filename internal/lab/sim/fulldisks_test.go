package sim

import (
	"net/http"
	"testing"
	"time"
)

func TestACellWithThreeFullDisksRefusesOnlyNewOrdersUntilItHasRoom(t *testing.T) {
	play(t, defaultSetup(), func(s scene) {
		replicas := shuffled(s.random, s.cell.replicas)
		fillDisks(replicas[:2], true)
		s.wait(time.Second)
		ended := s.placed(plainDrug)
		s.awaitDispensed(ended)

		cabinet := s.system("cabinet")
		cabinet.pause()
		begun := s.placed(controlledDrug)
		s.wait(500 * ms)
		fillDisks(replicas[2:3], true)
		s.wait(500 * ms)
		cabinet.resume()
		s.awaitDispensed(begun)
		refused := s.order(plainDrug)
		for _, r := range replicas {
			s.expectAnswer(refused, r, http.StatusTooManyRequests)
			s.expectAnswer(ended, r, http.StatusOK)
		}
		c := &canceller{job: s.order(plainDrug), since: s.clock(), sending: 1}
		s.cancellers = append(s.cancellers, c)
		s.cancel(c)
		s.await("an order is cancelled", func() bool { return c.stopped })
		s.place(c.job)

		fillDisks(replicas[:1], false)
		s.wait(500 * ms)
		s.expectAnswer(refused, replicas[1], http.StatusOK)
	})
}

func TestTheRoomOfAReplicaThatIsDownCountsForNothing(t *testing.T) {
	play(t, defaultSetup(), func(s scene) {
		replicas := s.cell.leaderFirst()
		fillDisks(replicas[1:2], true)
		replicas[3].crash()
		replicas[4].losePower()
		s.wait(3 * time.Second)
		o := s.order(plainDrug)
		s.expectAnswer(o, replicas[0], http.StatusTooManyRequests)
		replicas[3].start()
		s.place(o)
		s.awaitDispensed(o)
	})
}
