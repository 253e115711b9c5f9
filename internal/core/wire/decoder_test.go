package wire_test

import (
	"bytes"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"weak"

	"google.golang.org/protobuf/proto"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/core/wire/wiretest"
)

func absurdEntry(seed uint64) *wire.Entry {
	return wiretest.Absurd(rand.New(rand.NewPCG(seed, 0)), &wire.Entry{}, "a", "word")
}

// Nothing of one entry may show in the next, whose commands have the same memory.
func FuzzEntryDecoderAgreesWithTheGeneratedCode(f *testing.F) {
	for seed := range uint64(200) {
		f.Add(wire.Marshal(absurdEntry(seed)), wire.Marshal(absurdEntry(seed+1)))
	}
	both := func(admit *wire.Admit, reply *wire.Reply) []byte {
		return wire.Marshal(&wire.Entry{Proposals: []*wire.Proposal{{Commands: []*wire.Command{
			{Kind: &wire.Command_Admit{Admit: admit}}, {Kind: &wire.Command_Reply{Reply: reply}},
		}}}})
	}
	f.Add(both(&wire.Admit{Id: "o1"}, &wire.Reply{Call: "answered", Body: []byte("{}")}), both(&wire.Admit{}, &wire.Reply{Call: "void"}))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		var decoder wire.EntryDecoder
		for _, data := range [][]byte{first, second} {
			data = wire.WithChecksum(data)
			got, err := decoder.Decode(data)
			want := &wire.Entry{}
			// The generated code lets through some bytes that are no protobuf at all.
			if want.UnmarshalVT(data) != nil || proto.Unmarshal(data, &wire.Entry{}) != nil {
				continue
			}
			if err != nil || !got.EqualVT(want) {
				t.Fatalf("decoded %v, %v in place of %v", got, err, want)
			}
		}
	})
}

func TestAppendingFieldsIsEncodingTheList(t *testing.T) {
	entry, task := &wire.HistoryEntry{Tag: "a"}, &wire.Task{Id: "o1"}
	history := wire.AppendField(wire.AppendField(nil, wire.HistoryEntries, entry), wire.HistoryEntries, entry)
	if want := wire.Marshal(&wire.History{Entries: []*wire.HistoryEntry{entry, entry}}); !bytes.Equal(history, want) {
		t.Errorf("a history is %q, not %q", history, want)
	}
	state := wire.AppendField(nil, wire.EngineStateTasks, task)
	if want := wire.Marshal(&wire.EngineState{Tasks: []*wire.Task{task}}); !bytes.Equal(state, want) {
		t.Errorf("a state is %q, not %q", state, want)
	}
}

func TestTheDecoderLetsGoOfAnEntryThatWasLongerThanTheNext(t *testing.T) {
	entryOf := func(commands int) []byte {
		admit := &wire.Command{Kind: &wire.Command_Admit{Admit: &wire.Admit{Request: []byte("a request of some length")}}}
		return wire.EncodeEntry(&wire.Entry{Proposals: []*wire.Proposal{{Commands: slices.Repeat([]*wire.Command{admit}, commands)}}})
	}
	var decoder wire.EntryDecoder
	long := entryOf(3)
	held := weak.Make(&long[0])
	_, _ = decoder.Decode(long)
	_, _ = decoder.Decode(entryOf(1))
	if runtime.GC(); held.Value() != nil {
		t.Error("the longer entry is still in memory")
	}
	runtime.KeepAlive(&decoder)
}
