package replica_test

import (
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/replica"
)

func (c *cell) leaderID() uint64 { return c.replicas[1].Status().Leader }

func TestThePreferredReplicaWinsATieAndKeepsTheLead(t *testing.T) {
	t.Parallel()
	for preferred := uint64(1); preferred <= replica.Size; preferred++ {
		c := newCellPreferring(t, preferred)
		c.run(5 * time.Second)
		term := c.replicas[1].Status().Term
		c.run(time.Minute)
		if now := c.replicas[1].Status().Term; c.leaderID() != preferred || now != term {
			t.Errorf("%d leads and %d is preferred; the term went from %d to %d", c.leaderID(), preferred, term, now)
		}
	}
}

// slowly runs the cell while each of one replica's writes takes 100 ms, if the condition holds.
func (c *cell) slowly(id uint64, d time.Duration, while func() bool) {
	for end := c.now + d; c.now < end; {
		c.stuck[id] = while()
		c.run(100 * time.Millisecond)
		c.stuck[id] = false
		c.run(10 * time.Millisecond)
	}
}

func TestAPreferredReplicaThatIsSlowOnlyWhileItLeadsMustWaitForAnotherTurn(t *testing.T) {
	t.Parallel()
	const preferred = 3
	c := newCellPreferring(t, preferred)
	leads := func() bool { return c.leaderID() == preferred }
	c.run(5 * time.Second)
	c.slowly(preferred, 10*time.Second, leads)
	if leads() {
		t.Fatal("it is slow, and still leads")
	}
	term := c.replicas[1].Status().Term
	c.slowly(preferred, 4*time.Minute, leads)
	if now := c.replicas[1].Status().Term; now != term {
		t.Errorf("the lead flapped: the term went from %d to %d", term, now)
	}
	c.run(90 * time.Second)
	if !leads() {
		t.Error("it is quick again, and never got the lead back")
	}
}

func TestASlowReplicaIsNotPreferred(t *testing.T) {
	t.Parallel()
	preferred := newCell(t).leaderID()%replica.Size + 1
	c := newCellPreferring(t, preferred)
	term := c.replicas[1].Status().Term
	c.slowly(preferred, 30*time.Second, func() bool { return true })
	if now := c.replicas[1].Status().Term; now != term {
		t.Errorf("the lead moved: the term went from %d to %d", term, now)
	}
}
