package sim

import (
	"cmp"
	"fmt"
	"net/http"
	"testing"
	"time"
)

// On busy machines a commit takes about 30 ms, and now and then 70, though the engine has time to spare.
func newJitteryMarket(t *testing.T, perByte time.Duration) *market {
	m := newMarket(t, 0)
	var jitter, stall func()
	jitter = func() {
		late := m.between(8*ms, 16*ms)
		if m.chance(0.1) {
			late = 40 * ms
		}
		for _, r := range m.cell.replicas {
			r.enginePerByte, r.drag.late = perByte, late
		}
		m.after(20*ms, jitter)
	}
	stall = func() {
		for _, r := range m.cell.replicas {
			r.pause()
			m.after(60*ms, r.resume)
		}
		m.after(2*time.Second, stall)
	}
	jitter()
	stall()
	m.wait(100 * ms)
	return m
}

// offerLeader is offer for a client that sends the leader everything.
func (m *market) offerLeader(rate int, duration time.Duration) (servedRate int) {
	m.served, m.refused, m.slowest = 0, 0, 0
	for end := m.now + duration; m.now < end; m.wait(2 * ms) {
		for range rate / 500 {
			r, due := cmp.Or(m.cell.leader(), m.cell.replicas[0]), m.now
			if m.offered++; r.queued.Total() >= r.core.QueueLimit() {
				m.refused++
				continue
			}
			o := m.newOrder(m.offered%7, fmt.Sprint("p", m.offered), fmt.Sprint("c", m.offered), plainDrug)
			m.put(o, r, 10*time.Second, func() {
				if o.status == http.StatusOK {
					m.served, m.slowest = m.served+1, max(m.slowest, m.now-due)
				} else {
					m.refused++
				}
			})
		}
	}
	return m.served * int(time.Second) / int(duration)
}

// With no jitter that engine serves 11,700 a second.
func TestJitterDoesNotKeepAnOverloadedCellIdle(t *testing.T) {
	m := newJitteryMarket(t, 300*time.Nanosecond)
	m.offerLeader(20_000, 2*time.Second)
	served := m.offerLeader(20_000, 2*time.Second)
	t.Logf("it served %d/s", served)
	m.expect(served >= 7000, "it served %d/s", served)
}

func TestANewLeaderTakesTheCellsWholeRateAtOnce(t *testing.T) {
	const rate = 20_000
	m := newMarket(t, 0)
	for _, r := range m.cell.replicas {
		r.drag.late = 15 * ms
	}
	m.offerLeader(rate, 1500*ms)
	former := m.cell.leader()
	former.crash()
	for m.cell.leader() == nil || !m.cell.leader().status().Serving {
		m.wait(2 * ms)
	}
	m.offerLeader(rate, 300*ms)
	queued := m.cell.leader().queued.Total()
	t.Logf("%d wait for their entry", queued)
	m.expect(queued < rate/20 && m.refused == 0, "%d wait for their entry, and %d were refused", queued, m.refused)
}
