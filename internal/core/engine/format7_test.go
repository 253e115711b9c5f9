package engine_test

import (
	"reflect"
	"testing"

	"larchfield.example/unidose/internal/core/archive"
	"larchfield.example/unidose/internal/core/engine"
	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
)

// Format 7 left a mark in the record of a task that a restore had stranded, under the number that suspended has.
func TestAReplayDoesNotRunAnEndedTaskOfFormat7Again(t *testing.T) {
	c := et.New(t)
	c.Dispense(c.Order("old", "ann", "saline"))
	records := archive.NewLog(c.Disk.Archive(), archive.Records, func(uint64) {})
	marked, _ := records.At(1)
	marked.Value = append(marked.Value, wire.Marshal(&wire.Task{Suspended: true})...)
	records.Append(marked)
	c.Disk.Write([]engine.Write{{Batch: records.Save()}})
	c = c.Backup()
	before := c.Lookup("old")
	testify(c, lostHistory)
	beginReplay(c, 1)
	receipt := c.Commit(&wire.Command{Kind: &wire.Command_Replay{Replay: &wire.ReplayStep{After: &wire.Replay{Run: 1}, Traces: []*wire.Trace{{
		Attempts: []*wire.Evidence{{
			Call: c.Call("cabinet", "old", 1), Replies: [][]byte{[]byte(et.Released)},
			Request: []byte(`{"patient":"ann","cabinet":"c1","drug":"saline","quantity":1,"daily_total":1}`),
		}},
	}}}}})
	if after := c.Lookup("old"); receipt.Refusal != engine.Accepted || !reflect.DeepEqual(after, before) {
		t.Errorf("after a replay that got %+v, the record %+v is %+v", receipt, before, after)
	}
}
