package engine_test

import (
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/core/wire/batch"
	"larchfield.example/unidose/pharmacy"
	"larchfield.example/unidose/pharmacy/pharmacytest"
)

// BenchmarkAnOrder is what one task costs the one goroutine that applies entries, at
// 30,000 tasks/s in entries 5 ms apart, with a disk that takes no time. Replies come in
// no order, as they do from real systems: most of the cost is cache misses.
func BenchmarkAnOrder(b *testing.B) {
	const perEntry, entriesPerCheckpoint, quickestCall, slowestCall = 150, 200, 4, 40
	replies := map[string]string{
		"formulary": `{"ref":"0123456789abcdef","listed":true,"max_daily":9999,"interacts":[],"controlled":false,"price_cents":105}`,
		"cabinet":   `{"ref":"0123456789abcdef","released":true,"remaining":99990}`,
		"billing":   `{"ref":"0123456789abcdef"}`,
	}
	nonces := map[string]uint64{"formulary": wire.NonceOf(1), "cabinet": wire.NonceOf(2), "billing": wire.NonceOf(3)}
	now, disk := time.Date(2027, 1, 4, 8, 0, 0, 0, time.UTC), enginetest.Disk{}
	e, _ := engine.Restore("a", pharmacytest.Rules, disk, nil)
	const dayMS = 86_400_000
	e.Begin(&wire.Entry{TickMs: 1, Clocks: enginetest.Readings(now.UnixMilli()), Settings: &wire.Settings{MaxInFlight: 1 << 15, WindowMs: dayMS, DeadlineMs: dayMS, RetentionMs: 7 * dayMS}})
	for _, system := range []string{"formulary", "cabinet", "billing"} {
		e.Apply(&wire.Command{Kind: &wire.Command_OpenEpoch{OpenEpoch: &wire.OpenEpoch{System: system, Number: 1, Nonce: nonces[system], Shim: "shim", Ordered: true}}})
	}
	tokens := &wire.Tokens{}
	for n := range 140 {
		tokens.Tokens = append(tokens.Tokens, &wire.Token{Name: fmt.Sprintf("ehr-h%03d", n), Sha256: []byte{byte(n)}})
	}
	e.Apply(&wire.Command{Kind: &wire.Command_Act{Act: &wire.Act{Kind: &wire.Act_MergeTokens{MergeTokens: tokens}}}})

	var due [slowestCall][]*wire.Section
	defer debug.SetGCPercent(debug.SetGCPercent(400))
	b.ReportAllocs()
	for entry := 0; entry*perEntry < b.N; entry++ {
		b.StopTimer()
		var sections wire.Batch
		sections.AddSections(due[entry%slowestCall])
		due[entry%slowestCall] = nil
		for n := entry * perEntry; n < (entry+1)*perEntry; n++ {
			admit, _ := pharmacytest.Admit(pharmacy.Order{
				Hospital: fmt.Sprint("h", n/4%140), OrderID: fmt.Sprint("0123456789-", n), Patient: fmt.Sprint("p", n/4),
				Cabinet: fmt.Sprint("c", n/4%23), Drug: fmt.Sprint("d", n%397), Quantity: 1, OrderedAt: now.Format(time.RFC3339),
			})
			admit.By = "ehr-h017"
			sections.Add(&wire.Command{Kind: &wire.Command_Admit{Admit: admit}})
		}
		encoded := wire.EncodeEntry(&wire.Entry{Proposals: []*wire.Proposal{{Sections: sections.Take()}}})
		b.StartTimer()

		decoded, _ := wire.DecodeEntry(encoded)
		e.Begin(decoded)
		e.ApplySections(decoded.Proposals[0].Sections, func(engine.Receipt) {})
		e.End()
		if entry%entriesPerCheckpoint == 0 {
			e.Save()
		}

		b.StopTimer()
		if entry%entriesPerCheckpoint == entriesPerCheckpoint/10 {
			e.Saved() // No subject comes back, so the disk need not keep anything.
		}
		for system, reply := range replies {
			epoch := e.Epoch(system)
			var reports [slowestCall]wire.Batch
			for i, vote := range epoch.Stream() {
				at := (entry + quickestCall + rand.IntN(slowestCall-quickestCall)) % slowestCall
				reports[at].AddReply(batch.Reply{Call: batch.NameCall(0, epoch.Nonce, epoch.Forwarded+1+uint64(i), vote.Call), Body: []byte(reply)})
			}
			for at := range reports {
				report := reports[at].Take()
				wire.Stamp(report, "shim", system)
				if i := slices.IndexFunc(due[at], func(s *wire.Section) bool { return s.System == system }); i < 0 {
					due[at] = append(due[at], report...)
				} else if len(report) > 0 {
					due[at][i].Items = append(due[at][i].Items, report[0].Items...)
				}
			}
			forwarded := &wire.Forwarded{System: system, Nonce: epoch.Nonce, Through: epoch.Forwarded + uint64(len(epoch.Stream()))}
			e.Apply(&wire.Command{Kind: &wire.Command_Forwarded{Forwarded: forwarded}})
		}
		b.StartTimer()
	}
}
