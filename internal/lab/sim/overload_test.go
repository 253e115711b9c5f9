package sim

import (
	"fmt"
	"net/http"
	"testing"
	"time"
)

// A costlyReplica takes time to apply its log, and does nothing else meanwhile.
type costlyReplica struct {
	*replicaNode
	perByte time.Duration
	// sizes has the bytes of each entry that any replica has written.
	sizes map[uint64]int
}

func (r costlyReplica) flush() {
	r.flushes = 0 // To verify thousands of tasks so often would take minutes.
	from, bytes := r.last.Applied, 0
	if r.replicaNode.flush(); r.logWrite != nil {
		for _, entry := range r.logWrite.Entries {
			r.sizes[entry.GetIndex()] = len(entry.Data)
		}
	}
	for index := from + 1; index <= r.last.Applied; index++ {
		bytes += r.sizes[index]
	}
	if bytes > 0 && r.perByte > 0 {
		r.pause()
		r.whileAlive(time.Duration(bytes)*r.perByte, r.resume)
	}
}

// A market offers orders to a cell of costly replicas. Its clients give up at a 429.
type market struct {
	scene
	offered, served, refused int
	slowest                  time.Duration
}

func newMarket(t *testing.T, perByte time.Duration) *market {
	t.Parallel()
	w := newWorld(1, defaultSetup(), nil)
	m := &market{scene: scene{w, t, w.cells[0]}}
	w.start()
	w.demandRest()
	sizes := map[uint64]int{}
	for _, r := range m.cell.replicas {
		r.program = costlyReplica{r, perByte, sizes}
	}
	return m
}

// offer returns the orders served a second, and leaves the other counts for that time.
func (m *market) offer(rate int, duration time.Duration) (servedRate int) {
	m.served, m.refused, m.slowest = 0, 0, 0
	for end := m.now + duration; m.now < end; m.wait(10 * ms) {
		for range rate / 100 {
			m.send(nil, m.now)
		}
	}
	return m.served * int(time.Second) / int(duration)
}

// send refuses as the real shell's quota does, which is without waiting for the loop.
func (m *market) send(o *order, due time.Duration) {
	m.offered++
	r := m.cell.replicas[m.offered%len(m.cell.replicas)]
	if r.up && r.queued.Total() >= r.core.QueueLimit() {
		m.refused++
		return
	}
	if o == nil {
		o = m.newOrder(m.offered%7, fmt.Sprint("p", m.offered), fmt.Sprint("c", m.offered), plainDrug)
	}
	m.put(o, r, 10*time.Second, func() {
		switch o.status {
		case http.StatusOK:
			m.served, m.slowest = m.served+1, max(m.slowest, m.now-due)
		case http.StatusTooManyRequests:
			m.refused++
		case http.StatusFailedDependency:
			m.fail("order %s failed", o.ID)
		default:
			m.after(50*ms, func() { m.send(o, due) })
		}
	})
}

func TestAnOverloadedCellServesItsCapacityAndIsSoonNormal(t *testing.T) {
	t.Parallel()
	const perByte, capacity = 800 * time.Nanosecond, 3000
	for _, factor := range []int{2, 10} {
		t.Run(fmt.Sprint(factor, " times"), func(t *testing.T) {
			m := newMarket(t, perByte)
			m.offer(factor*capacity, time.Second)
			served := m.offer(factor*capacity, 5*time.Second)
			t.Logf("it served %d/s, and the slowest took %v", served, m.slowest)
			m.expect(served >= capacity*9/10 && m.refused > 0, "it served %d/s and refused %d", served, m.refused)
			m.offer(capacity/3, 2*time.Second)
			m.offer(capacity/3, time.Second)
			m.expect(m.refused == 0 && m.slowest < 700*ms, "2 s later it refused %d, and the slowest took %v", m.refused, m.slowest)
		})
	}
}

func TestAPauseAtThePeakRefusesNoOrder(t *testing.T) {
	t.Parallel()
	for name, strike := range map[string]func(*market){
		"the leader dies":    func(m *market) { m.cell.leader().crash() },
		"the disks are slow": func(m *market) { slowDown(m.cell.replicas, slowness{slowSync, slowSync}) },
		"all stall twice": func(m *market) {
			for _, r := range m.cell.replicas {
				m.after(0, r.pause)
				m.after(300*ms, r.resume)
				m.after(350*ms, r.pause)
				m.after(700*ms, r.resume)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMarket(t, 0)
			m.offer(3000, 500*ms)
			strike(m)
			m.offer(3000, 4*time.Second)
			m.expect(m.refused == 0, "%d were refused", m.refused)
		})
	}
}
