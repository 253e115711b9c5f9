package view_test

import (
	"bytes"
	"testing"

	"larchfield.example/unidose/internal/core/engine/ondisk"
	"larchfield.example/unidose/internal/core/engine/table/tabletest"
	"larchfield.example/unidose/internal/core/engine/view"
	"larchfield.example/unidose/internal/core/wire"
)

func TestAViewHasTheNewestRecordOfAnIDAsOfItsOwnMoment(t *testing.T) {
	tb := tabletest.New()
	file := func(id, result string) []byte {
		record := &wire.Task{Tenant: "h1", Id: id, Request: []byte("{}"), AdmittedMs: 1, EndedMs: 2, Result: result}
		tb.Records.Append(ondisk.ItemOf(record, "p1", wire.Marshal(record)))
		return wire.Marshal(record)
	}
	file("o1", "first")
	want := file("o1", "second")
	v := &view.View{Records: tb.Records.Freeze(), Entries: tb.Entries.Freeze()}
	file("o1", "third")
	file("o2", "first")
	if !bytes.Equal(v.Record("h1", "o1"), want) || v.Record("h1", "o2") != nil || v.Record("h2", "o1") != nil || v.Err() != nil {
		t.Errorf("it has %q and %q (%v)", v.Record("h1", "o1"), v.Record("h1", "o2"), v.Err())
	}
	if latest := v.LatestRecords(1); len(latest) != 1 || !bytes.Equal(latest[0], want) {
		t.Errorf("the latest are %q", latest)
	}
}
