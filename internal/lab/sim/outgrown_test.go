package sim

import (
	"fmt"
	"net/http"
	"testing"
	"time"
)

// One hospital sends a replica several times what the cell can do, and sixty others a third of that.
func TestAHospitalThatOutgrowsItsCellGetsAllTheRefusals(t *testing.T) {
	const perByte, capacity, big = 800 * time.Nanosecond, 3000, 0
	m := newMarket(t, perByte)
	var refused [2]int
	var slowest time.Duration
	send := func(hospital int) {
		r, due := m.cell.replicas[0], m.now
		if m.offered++; !r.queued.Room(m.tenant(hospital), r.core.QueueLimit()) {
			refused[min(hospital, 1)]++
			return
		}
		o := m.newOrder(hospital, fmt.Sprint("p", m.offered), fmt.Sprint("c", m.offered), plainDrug)
		m.put(o, r, 10*time.Second, func() {
			if o.status != http.StatusOK {
				refused[min(hospital, 1)]++
			} else if m.served++; hospital != big {
				slowest = max(slowest, m.now-due)
			}
		})
	}
	for end := m.now + 4*time.Second; m.now < end; m.wait(ms) {
		for range 12 {
			send(big)
		}
		send(1 + m.random.IntN(60))
	}
	t.Logf("it served %d, and refused %v; the others' slowest took %v", m.served, refused, slowest)
	m.expect(refused[big] > 0 && refused[1] == 0 && slowest < 1500*ms, "it refused %d of the others' orders, and their slowest took %v", refused[1], slowest)
}
