package replica_test

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
)

// A log is longer than its limit after a start with a smaller setting, or after its checkpoints were stuck.
func TestACellThatStartsWithLogsBeyondTheirLimitServes(t *testing.T) {
	const entries = 80
	for _, checkpoint := range []*wire.Checkpoint{{Term: 1, Index: entries}, nil} {
		c := newCell(t)
		admit := &wire.Admit{Tenant: "h1", Id: "o1", Request: make([]byte, 1<<20)}
		data := wire.EncodeEntry(&wire.Entry{Proposals: []*wire.Proposal{{Replica: 1, Sections: wire.SectionsOf(&wire.Command{Kind: &wire.Command_Admit{Admit: admit}})}}})
		var log []*raftpb.Entry
		for index := uint64(1); index <= entries; index++ {
			log = append(log, &raftpb.Entry{Term: new(uint64(1)), Index: &index, Data: data})
		}
		for id := uint64(1); id <= replica.Size; id++ {
			var err error
			c.disks[id], c.writing[id] = enginetest.Disk{}, false
			c.replicas[id], err = replica.New(c.replicas[id].Config, replica.Saved{
				Head: &wire.LogHead{Chartered: true, Term: 1, LastIndex: entries}, Entries: slices.Clone(log), Checkpoint: checkpoint, Disk: c.disks[id],
			})
			if err != nil {
				t.Fatal(err)
			}
		}
		c.now = 0
		c.run(4 * time.Second)
		c.wantServing()
	}
}
