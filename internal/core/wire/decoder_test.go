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

// Nothing of one entry may show in the next, whose proposals have the same memory.
func FuzzEntryDecoderAgreesWithTheGeneratedCode(f *testing.F) {
	for seed := range uint64(200) {
		f.Add(wire.Marshal(absurdEntry(seed)), wire.Marshal(absurdEntry(seed+1)))
	}
	f.Fuzz(func(t *testing.T, earlier, data []byte) {
		var decoder wire.EntryDecoder
		_, _ = decoder.Decode(wire.WithChecksum(earlier))
		data = wire.WithChecksum(data)
		got, err := decoder.Decode(data)
		want := &wire.Entry{}
		// The generated code lets through some bytes that are no protobuf at all.
		if want.UnmarshalVT(data) != nil || proto.Unmarshal(data, &wire.Entry{}) != nil {
			return
		}
		if err != nil || !got.EqualVT(want) {
			t.Fatalf("decoded %v, %v in place of %v", got, err, want)
		}
		clear(data)
		if got.Proposals, want.Proposals = nil, nil; !got.EqualVT(want) {
			t.Fatal("the header, which the engine keeps, points into the entry")
		}
	})
}

// This fails if Admit is given a field that batch.Admission lacks.
func TestSectionsKeepEveryCommandWholeAndInOrder(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		var commands []*wire.Command
		for range 20 {
			command := wiretest.Absurd(random, &wire.Command{}, "a", "word")
			if random.IntN(3) > 0 {
				command.Kind = &wire.Command_Admit{Admit: wiretest.Absurd(random, &wire.Admit{}, "a", "word")}
			}
			commands = append(commands, command)
		}
		if got := wire.CommandsOf(wire.SectionsOf(commands...)); !slices.EqualFunc(got, commands, (*wire.Command).EqualVT) {
			t.Fatalf("seed %d: read %v in place of %v", seed, got, commands)
		}
	}
}

func TestABatchNeverAddsToASectionThatItWasGiven(t *testing.T) {
	reported := wire.SectionsOf(&wire.Command{})
	wire.Stamp(reported, "shim", "cabinet")
	var b wire.Batch
	b.AddSections(reported)
	b.Add(&wire.Command{})
	if sections := b.Take(); len(sections) != 2 || !sections[0].FromShim() || sections[1].FromShim() {
		t.Errorf("a client's command would pass for a shim's: %v", sections)
	}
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
	entryOf := func(proposals int) []byte {
		admit := &wire.Command{Kind: &wire.Command_Admit{Admit: &wire.Admit{Request: []byte("a request of some length")}}}
		return wire.EncodeEntry(&wire.Entry{Proposals: slices.Repeat([]*wire.Proposal{{Sections: wire.SectionsOf(admit)}}, proposals)})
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
