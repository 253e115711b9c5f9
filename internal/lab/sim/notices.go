package sim

import (
	"math/rand/v2"
	"time"

	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
)

// drawNotices has its own source of chance, so other runs are not changed by it. With this
// source none of the seeds in testdata/failed-seeds.txt that are older than it is among its runs.
func (s *setup) drawNotices(seed uint64) {
	s.noticing = rand.New(rand.NewPCG(seed, 2266)).IntN(6) == 0
}

// giveNotices has records read ahead at random moments. So a resend, a cancellation or an override meets readings of every age.
func (w *world) giveNotices() {
	if !w.setup.noticing || w.now >= w.setup.storm {
		return
	}
	if len(w.jobs) > 0 {
		j := oneOf(w.random, w.jobs...)
		notice := &wire.Command{Kind: &wire.Command_Notice{Notice: &wire.Notice{Tenant: j.Tenant, Id: j.ID}}}
		w.ask(oneOf(w.random, j.cell.replicas...), &replica.Request{Command: notice}, time.Second, func(*replica.Answer) {})
		w.reached["notice given"]++
	}
	w.after(w.spread(ms, 100*ms), w.giveNotices)
}
