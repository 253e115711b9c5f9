package sim

import (
	"fmt"
	"net/http"
	"testing"
	"time"
)

// One big hospital has the majority, and waits at the brake. Two only take turns with the rest.
func TestHospitalsThatOutgrowTheirCellGetAllTheRefusals(t *testing.T) {
	t.Parallel()
	t.Run("one", func(t *testing.T) { outgrow(t, 1) })
	t.Run("two", func(t *testing.T) { outgrow(t, 2) })
}

// outgrow has the big hospitals send a replica four times what the cell can do, and sixty others a third of that.
func outgrow(t *testing.T, bigOnes int) {
	m, refused, slowest := newMarket(t, 800*time.Nanosecond), map[bool]int{}, time.Duration(0)
	send := func(hospital int) {
		r, due, big := m.cell.replicas[0], m.now, hospital < bigOnes
		if m.offered++; !r.queued.Room(m.tenant(hospital), r.core.QueueLimit()) || r.queued.Held(m.tenant(hospital)) >= r.core.TenantLimit() {
			refused[big]++
			return
		}
		o := m.newOrder(hospital, fmt.Sprint("p", m.offered), fmt.Sprint("c", m.offered), plainDrug)
		m.put(o, r, 10*time.Second, func() {
			if o.status != http.StatusOK {
				refused[big]++
			} else if m.served++; !big {
				slowest = max(slowest, m.now-due)
			}
		})
	}
	for end := m.now + 4*time.Second; m.now < end; m.wait(ms) {
		for i := range 12 {
			send(i % bigOnes)
		}
		send(bigOnes + m.random.IntN(60))
	}
	t.Logf("it served %d, and the others' slowest took %v", m.served, slowest)
	m.expect(refused[true] > 0 && refused[false] == 0 && slowest < 1500*ms, "it refused %d of the others' orders", refused[false])
}
