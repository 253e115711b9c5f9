package engine_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"unidose/internal/engine"
	"unidose/internal/engine/enginetest"
	"unidose/internal/pharmacy"
	"unidose/internal/wire"
)

// BenchmarkAnOrder is what one order costs the one goroutine that applies entries,
// with 10,000 in flight and a disk that takes no time.
func BenchmarkAnOrder(b *testing.B) {
	const perEntry, entriesPerCall, entriesPerCheckpoint = 32, 100, 1000
	replies := map[string]string{
		"formulary": `{"ref":"0123456789abcdef","listed":true,"max_daily":9999,"interacts":[],"controlled":false,"price_cents":105}`,
		"cabinet":   `{"ref":"0123456789abcdef","released":true,"remaining":99990}`,
		"billing":   `{"ref":"0123456789abcdef"}`,
	}
	now, disk := time.Date(2027, 1, 4, 8, 0, 0, 0, time.UTC), enginetest.Disk{}
	e, _ := engine.Restore("a", pharmacy.Rules{}, disk, nil)
	const dayMS = 86_400_000
	e.Begin(&wire.Entry{TickMs: now.UnixMilli(), Settings: &wire.Settings{MaxInFlight: 1 << 15, WindowMs: dayMS, DeadlineMs: dayMS, RetentionMs: 7 * dayMS}})
	for _, system := range []string{"formulary", "cabinet", "billing"} {
		e.Apply(&wire.Command{Kind: &wire.Command_OpenEpoch{OpenEpoch: &wire.OpenEpoch{System: system, Number: 1, Owner: 1, Ordered: true}}})
	}

	var due [entriesPerCall][]*wire.Command
	var decoder wire.EntryDecoder
	b.ReportAllocs()
	for entry := 0; entry*perEntry < b.N; entry++ {
		b.StopTimer()
		commands := due[entry%entriesPerCall]
		for n := entry * perEntry; n < (entry+1)*perEntry; n++ {
			admit, _ := pharmacy.Order{
				Hospital: fmt.Sprint("h", n/4%140), OrderID: fmt.Sprint("o-", n), Patient: fmt.Sprint("p", n/4),
				Cabinet: fmt.Sprint("c", n/4%23), Drug: fmt.Sprint("d", n%397), Quantity: 1, OrderedAt: now.Format(time.RFC3339),
			}.Admit()
			commands = append(commands, &wire.Command{Kind: &wire.Command_Admit{Admit: admit}})
		}
		encoded := wire.Marshal(&wire.Entry{Proposals: []*wire.Proposal{{Commands: commands}}})
		b.StartTimer()

		decoded, _ := decoder.Decode(encoded)
		e.Begin(decoded)
		for _, command := range decoded.Proposals[0].Commands {
			e.Apply(command)
		}
		e.End()
		var writes []engine.Write
		if entry%entriesPerCheckpoint == 0 {
			_, writes = e.Save()
		}

		b.StopTimer()
		if entry%entriesPerCheckpoint == 0 {
			disk.Write(writes)
			e.Saved()
		}
		commands = nil
		for system, reply := range replies {
			epoch := e.Epoch(system)
			for _, vote := range epoch.Stream {
				commands = append(commands, &wire.Command{Kind: &wire.Command_Reply{Reply: &wire.Reply{Call: strings.Clone(vote.Call), Body: []byte(reply)}}})
			}
			forwarded := &wire.Forwarded{System: system, Owner: 1, Through: epoch.Forwarded + uint64(len(epoch.Stream))}
			e.Apply(&wire.Command{Kind: &wire.Command_Forwarded{Forwarded: forwarded}})
		}
		due[entry%entriesPerCall] = commands
		b.StartTimer()
	}
}
