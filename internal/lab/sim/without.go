package sim

import (
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"time"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/engine/waiting"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/ops/recovery"
)

// Some restores lack a log or two at first. The tenants of those instances must then get nothing but 503, and no system
// may hear of them, while all others are served. The cell may be restored once more meanwhile. Then the logs
// come, one at a time, and the run is judged like any restore.

// withoutSource is such that none of the seeds in testdata that are older than it is among its runs.
const withoutSource = 2740

// drawWithout has its own source of chance, so other runs are not changed by it.
func (s *setup) drawWithout(seed uint64) {
	if random := rand.New(rand.NewPCG(seed, withoutSource)); s.mayLackLogs() && random.IntN(s.oneLacksLogsIn()) == 0 {
		s.without = random.Uint64() | 1
	}
}

func (s *setup) mayLackLogs() bool {
	return (s.restore && !s.shortLogs || s.restoresAmidMoves()) && !s.total
}

// oneLacksLogsIn favours the runs in which some tenants can be served without a log.
func (s *setup) oneLacksLogsIn() int {
	if slices.ContainsFunc(s.systems, func(system systemSetup) bool { return len(system.instances) > 0 }) {
		return 2
	}
	return 20
}

// withholdLogs takes the missing ones out of the command, and returns them.
func (w *world) withholdLogs(replay *recovery.Replay) map[string][]io.ReaderAt {
	if w.setup.without == 0 {
		return nil
	}
	random := rand.New(rand.NewPCG(w.setup.without, uint64(w.reached["action logs replayed"])))
	labels := slices.Sorted(maps.Keys(replay.Logs))
	if named := slices.DeleteFunc(slices.Clone(labels), func(label string) bool { return len(w.system(systemOf(label)).instances) == 1 }); len(named) > 0 {
		labels = named
	}
	withheld := map[string][]io.ReaderAt{}
	for _, label := range shuffled(random, labels)[:min(len(labels), 1+random.IntN(2))] {
		withheld[label], replay.Without = replay.Logs[label], append(replay.Without, label)
		replay.Despite = append(replay.Despite, label+":callers") // No tenant is reassigned in these runs.
		delete(replay.Logs, label)
	}
	return withheld
}

func systemOf(label string) string {
	system, _, _ := strings.Cut(label, "/")
	return system
}

// callsAny goes by the simulator's own directory.
func (w *world) callsAny(tenant string, labels []string) bool {
	return slices.ContainsFunc(labels, func(label string) bool {
		own := systemOf(label)
		for _, listing := range w.directory.GetList() {
			if listing.System == systemOf(label) && slices.Contains(listing.Tenants, tenant) {
				own = listing.Label()
			}
		}
		return own == label
	})
}

// waitForLogs follows a fence that was lifted without them.
func (c *cell) waitForLogs(replay *recovery.Replay, withheld map[string][]io.ReaderAt) {
	w := c.w
	if w.reached["cell restored while tenants wait"] == 0 && engine.WaitingIn(c.furthest()) != nil && w.chance(0.25) {
		c.restoreWhileWaiting(replay.Without)
		return
	}
	c.lacksLogs = true
	defer func() { c.lacksLogs = false }()
	for len(replay.Without) > 0 && w.err == nil {
		c.checkWhoWaits(replay.Without)
		found := replay.Without[0]
		replay.Logs[found], replay.Without = withheld[found], replay.Without[1:]
		w.placeSome() // They are served beside the replay, or sent again until it is over.
		c.demandReplayed(replay, w.recoveryLimit(), false)
	}
}

func (w *world) waitsNeedlessly(told *wire.Waiting, without []string) bool {
	for i := range w.setup.traffic.tenants {
		if waiting.Has(told.GetTenants(), w.tenant(i)) && !w.callsAny(w.tenant(i), without) {
			return true
		}
	}
	return told != nil && len(without) == 0
}

// restoreWhileWaiting loses a time in which they waited. The next replay has other logs missing.
func (c *cell) restoreWhileWaiting(without []string) {
	w := c.w
	w.reached["cell restored while tenants wait"]++
	c.demandDisksWhole()
	w.run(2 * time.Second)
	var backups []*disk
	for _, r := range c.replicas {
		backups = append(backups, r.disk.clone())
	}
	c.checkWhoWaits(without)
	w.dropEverything()
	if c.restoreFrom(backups); w.err == nil {
		c.demandUnfenced()
	}
}

// checkWhoWaits has every tenant of the cell send a task, and those that wait send all their old ones again.
func (c *cell) checkWhoWaits(without []string) {
	w := c.w
	owned := func(tenant string) bool { return c.furthest().Owner(tenant) == c.name }
	waits := func(tenant string) bool { return owned(tenant) && w.callsAny(tenant, without) }
	since, logged := len(w.attempts), map[*system]int{}
	for _, s := range w.systems {
		logged[s] = len(s.log)
	}
	for _, j := range slices.Clone(w.jobs) {
		if waits(j.Tenant) && !w.wasToldFailed(j.Tenant, j.ID) {
			w.put(j, oneOf(w.random, c.replicas...), w.patience(), func() {})
			oneOf(w.random, w.get, w.read)(j, oneOf(w.random, c.replicas...))
		}
	}
	var probes []*job
	for i := range w.setup.traffic.tenants {
		if tenant := w.tenant(i); waits(tenant) {
			w.reached["tenant waits for a log"]++
		} else if owned(tenant) {
			w.reached["tenant served while others wait"]++
			probes = append(probes, w.newProbe(tenant))
			w.place(probes[len(probes)-1])
		}
	}
	w.run(w.spread(time.Second, 2*w.setup.deadline))
	w.demandNo(func() string {
		if slices.ContainsFunc(probes, func(j *job) bool { return !j.final }) {
			return "a tenant whose logs were given is not served"
		}
		return ""
	})
	for _, attempt := range w.attempts[since:] {
		putOff := slices.Contains([]int{0, http.StatusServiceUnavailable, http.StatusTooManyRequests, http.StatusTemporaryRedirect}, attempt.HTTP)
		if waits(attempt.Request.Tenant) && !putOff {
			w.fail("a tenant whose log is missing was answered %s", w.describe(attempt))
		}
	}
	for _, s := range w.systems {
		for _, action := range s.log[logged[s]:] {
			if action.Reply != nil && waits(callid.Tenant(action.Call)) {
				w.fail("%s was performed for a tenant whose log is missing", action.Call)
			}
		}
	}
}
