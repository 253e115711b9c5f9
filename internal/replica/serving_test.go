package replica_test

import (
	"testing"
	"time"

	"unidose/internal/replica"
)

func TestAReplicaWhoseDiskCrawlsSendsClientsElsewhereUntilItRecovers(t *testing.T) {
	for id := uint64(1); id <= replica.Size; id++ {
		c := newCell(t)
		c.stuck[id] = true
		c.run(800 * time.Millisecond)
		for other := uint64(1); other <= replica.Size; other++ {
			if status := c.replicas[other].Status(); status.Serving == (other == id) || status.Crawling != (other == id) {
				t.Errorf("with the disk of %d stuck, replica %d has %+v", id, other, status)
			}
		}
		c.stuck[id] = false
		c.run(3 * time.Second)
		c.wantServing()
	}
}

func TestAStallOfEveryDiskSendsNobodyAway(t *testing.T) {
	c := newCell(t)
	c.stuck = [...]bool{1: true, true, true, true, true}
	c.run(700 * time.Millisecond)
	for id := uint64(1); id <= replica.Size; id++ {
		c.stuck[id] = false
		c.run(20 * time.Millisecond)
		c.wantServing()
	}
}
