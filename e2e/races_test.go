package e2e

import (
	"bytes"
	"fmt"
	"net/http"
	"sync"
	"testing"

	"larchfield.example/unidose/client"
	"larchfield.example/unidose/internal/lab/history"
)

// race sends the orders all at once, each to the next replica.
func (c *cell) race(orders []history.Request) []answer {
	c.t.Helper()
	answers := make([]answer, len(orders))
	var racing sync.WaitGroup
	for i, order := range orders {
		racing.Go(func() { answers[i] = c.caller.place(replicas[i%len(replicas)], order) })
	}
	racing.Wait()
	for i, got := range answers {
		if got.status != http.StatusOK {
			c.t.Fatalf("order %s: %v", orders[i].OrderID, got)
		}
	}
	return answers
}

func TestOneOrderSentToAllFiveReplicasIsDispensedOnce(t *testing.T) {
	c := startCell(t)
	const rounds = 5
	for round := range rounds {
		order := newOrder(fmt.Sprint("o", round), fmt.Sprint("p", round), "d0003", 1)
		answers := c.race([]history.Request{order, order, order, order, order})
		for _, got := range answers {
			if got.record().State != client.Dispensed || !bytes.Equal(got.body, answers[0].body) {
				t.Fatalf("one replica answered %v and another %v", answers[0], got)
			}
		}
	}
	for system, actions := range c.evidence().Actions {
		if len(actions) != rounds {
			t.Errorf("%s performed %d actions for %d orders", system, len(actions), rounds)
		}
	}
	c.auditAllAcknowledged()
}

func TestRacingOrdersNeverBeatADoseLimit(t *testing.T) {
	c := startCell(t)
	const drug, maxDaily = "d0001", 8
	var orders []history.Request
	for i := range 25 {
		order := newOrder(fmt.Sprint("o", i), "p1", drug, 1)
		order.Cabinet = fmt.Sprint("c", i) // No bin's lane holds them in line.
		orders = append(orders, order)
	}
	for _, got := range c.race(orders) {
		record := got.record()
		within := record.Position <= maxDaily
		if within != (record.State == client.Dispensed) || !within && record.Reason != "dose_limit" {
			t.Errorf("the first %d should be dispensed and the rest rejected, but: %v", maxDaily, got)
		}
	}
	if released := len(c.evidence().Actions["cabinet"]); released != maxDaily {
		t.Errorf("the cabinet released %d doses, and the limit is %d", released, maxDaily)
	}
	c.auditAllAcknowledged()
}

func TestRacingOrdersNeverBeatAnInteraction(t *testing.T) {
	c := startCell(t)
	var orders []history.Request
	for i := range 20 {
		patient := fmt.Sprint("p", i)
		orders = append(orders, newOrder(patient+"-a", patient, "d0010", 1), newOrder(patient+"-b", patient, "d0011", 1))
	}
	answers := c.race(orders)
	for i := 0; i < len(answers); i += 2 {
		first, second := answers[i].record(), answers[i+1].record()
		if second.Position < first.Position {
			first, second = second, first
		}
		if first.State != client.Dispensed || second.Reason != "interaction" {
			t.Errorf("one patient's two orders ended as %v and %v", answers[i], answers[i+1])
		}
	}
	c.auditAllAcknowledged()
}
