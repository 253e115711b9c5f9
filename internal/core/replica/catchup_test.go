package replica_test

import (
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
)

func TestAFollowerThatReturnsIsSentWhatItMissedALittleInEachTurn(t *testing.T) {
	c := newCell(t)
	for id := range c.noCheckpoints {
		c.noCheckpoints[id] = true // So the log is kept, and no snapshot is needed.
	}
	leader := c.leaderID()
	away := leader%replica.Size + 1
	c.garble = func(from uint64, message *wire.PeerMessage) {
		if from == away || message.ForIncarnation == c.replicas[away].Incarnation {
			*message = wire.PeerMessage{Incarnation: message.Incarnation}
		}
	}
	const missedBytes, orderBytes = 4 << 20, 32 << 10
	for range missedBytes / orderBytes {
		admit := &wire.Admit{Tenant: "h1", Id: "o1", Request: make([]byte, orderBytes)}
		c.replicas[leader].Submit(replica.TaskRequest(admit))
		c.run(30 * time.Millisecond)
	}

	var sent, largest int
	c.garble = func(_ uint64, message *wire.PeerMessage) {
		if message.ForIncarnation == c.replicas[away].Incarnation {
			sent, largest = sent+message.SizeVT(), max(largest, message.SizeVT())
		}
	}
	c.run(time.Second)
	c.wantServing()
	if sent < missedBytes || largest > missedBytes/8 {
		t.Errorf("it was sent %d bytes, and %d of them in one turn", sent, largest)
	}
}
