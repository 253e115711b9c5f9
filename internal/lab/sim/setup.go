package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/lab/workload"
	"larchfield.example/unidose/internal/setup/config"
)

// A setup is all that is fixed before a run starts.
type setup struct {
	// preferred, unless zero, is the id of the replica that wins ties for the lead.
	preferred uint64
	load      *workload.Workload
	cells     int
	systems   []systemSetup
	// supply is how much the outside systems have of whatever they give out.
	supply int

	total                              bool
	window, ahead, deadline, retention time.Duration
	// retentionCut has an admin shorten the retention during the run.
	retentionCut              bool
	maxInFlight, keepLogBytes int
	election, silence, call   time.Duration
	deferrable                []string
	maxDeferred               int

	// The most that a message, a sync and the wait for a Flush take when all is well.
	hop, sync, busy time.Duration
	// engineLag is the most that a job takes, unless enginesStall.
	engineLag    time.Duration
	enginesStall bool
	weather      weather
	traffic      traffic
	moving       moving
	zones        geography
	// crowd, unless zero, is how many times the usual tasks there are. One lane may have to serve them all.
	crowd int

	// For the storm, one of the faults strikes about every faultGap.
	storm, faultGap time.Duration
	faults          []fault
	// minority keeps the faults to two replicas at a time. Then no task may fail.
	minority bool
	// badRepliesOnly and slowDisksOnly each say that there is no other fault.
	badRepliesOnly, slowDisksOnly bool
	// slowLeaderOnly has one replica turn slow for good, and no other fault.
	slowLeaderOnly bool
	// lostInstance has one instance out for most of the storm. Only its own tenants' tasks may fail.
	lostInstance bool
	// patientClients wait for as long as a commit takes in a cell that is slow.
	patientClients bool
	// cancelling has clients cancel some of their jobs.
	cancelling bool
	// overriding has people override the jobs that are rejected.
	overriding bool
	// guessing adds a person who resolves calls in doubt at random.
	guessing bool
	// retrying has the decisive system perform some calls twice.
	retrying bool
	// healThreeFirst demands progress of three replicas, while the faults of the
	// other two go on.
	healThreeFirst bool
	// threeHoldersFirst takes its place in a cell with spares.
	threeHoldersFirst bool
	// restore ends the run with a cell that is restored whole.
	restore bool
	// shortLogs has that cell replay action logs that lack the lost time.
	shortLogs bool
	// without, unless zero, has a restored cell unfenced without some logs at first, and is the seed of that.
	without uint64
	// outage keeps a deferrable system away for most of the storm, and before a restore.
	outage bool
	// reassigning has an admin deal the tenants to the instances again and again.
	reassigning bool
	// readdressing gives a system another address whenever a shim starts.
	readdressing bool
	// beginsFull leaves three disks of the first cell with no room to spare, for part of the storm.
	beginsFull bool
	// noticing has replicas read records ahead.
	noticing bool
	// spareZones has the zone of each spare machine of a cell, which takes a name that has been silent for replaceAfter.
	spareZones   []string
	replaceAfter time.Duration
	// upgradeFrom, unless nil, is the version that the cells begin at.
	upgradeFrom *wire.CellVersion
}

type systemSetup struct {
	name            string
	ordered, settle bool
	// store counts only with settle.
	store                  bool
	shims, sockets         int
	minLatency, maxLatency time.Duration
	vendor                 vendorSetup
	// instances names those beside the unnamed one.
	instances []string
}

// calmSetup is a deployment as init writes it, with no faults and no traffic.
func calmSetup(load *workload.Workload) setup {
	defaults := config.Defaults(load.App)
	tasks, timing, standin := defaults.Tasks, defaults.Timing, config.DefaultStandin(load.App, 0)
	s := setup{
		load: load, cells: 1, supply: 100_000, maxInFlight: tasks.MaxInFlight, keepLogBytes: 1 << 20,
		window: tasks.Window.Duration, ahead: tasks.Ahead.Duration,
		deadline: tasks.Deadline.Duration, retention: tasks.Retention.Duration,
		election: timing.Election.Duration, silence: timing.Silence.Duration, call: timing.Call.Duration,
		deferrable: tasks.Defer, maxDeferred: tasks.MaxDeferred,
		hop: ms, sync: ms, busy: 100 * us,
	}
	if load.Undated {
		s.retention = 100 * 365 * day
	}
	for _, name := range load.App.Systems() {
		s.systems = append(s.systems, systemSetup{
			name: name, ordered: true, settle: true, store: true, shims: 1,
			minLatency: standin.MinLatency.Duration, maxLatency: standin.MaxLatency.Duration,
		})
	}
	return s
}

// drawSetup varies what is switched on, and not just when it happens. With every
// fault on in every run, each would get in the way of the others' rare cases.
func drawSetup(load *workload.Workload, seed uint64) setup {
	random := rand.New(rand.NewPCG(seed, 0))
	oneIn := func(n int) bool { return random.IntN(n) == 0 }

	s := calmSetup(load)
	s.minority, s.total, s.healThreeFirst = oneIn(6), oneIn(5), oneIn(2)
	if oneIn(16) {
		s.cells++
	}
	s.drawMoves(seed)
	s.drawRestore(seed)
	s.drawCancels(seed)
	s.drawOverrides(seed)
	s.supply = oneOf(random, 5, 30, 1000)
	s.keepLogBytes = oneOf(random, 1, 2<<10, 16<<10, 1<<20)
	s.hop, s.sync, s.busy = oneOf(random, 200*us, 2*ms, 10*ms), oneOf(random, 200*us, 2*ms, 20*ms), oneOf(random, 0, 200*us, 3*ms)
	s.storm, s.faultGap = oneOf(random, 3*time.Second, 5*time.Second, 9*time.Second), oneOf(random, 150*ms, 500*ms, 1500*ms)
	s.traffic = drawTraffic(random)
	s.faults = drawFaults(random, s.minority)

	maxLatency := oneOf(random, 10*ms, 50*ms, 200*ms)
	for i := range s.systems {
		system := &s.systems[i]
		system.ordered, system.settle = !oneIn(3), !oneIn(3)
		system.minLatency, system.maxLatency = maxLatency/10, maxLatency
		if oneIn(4) {
			system.shims++
		}
	}
	s.drawStores(seed)
	s.drawZones(seed)
	s.drawDeferral(seed)
	s.drawBadRepliesOnly(seed)
	s.drawSlowDisksOnly(seed)
	s.drawSlowLeaderOnly(seed)
	if s.drawEngineLag(seed); s.badRepliesOnly || s.slowDisksOnly || s.slowLeaderOnly {
		return s
	}
	if s.drawLostInstance(seed); s.lostInstance {
		return s
	}
	if s.drawDistances(seed); s.minority {
		s.drawInstances(seed)
		s.drawHandovers(seed)
		return s
	}

	s.maxInFlight = oneOf(random, 4, 16, 64, s.maxInFlight, s.maxInFlight)
	s.call, s.deadline = oneOf(random, 500*ms, time.Second, s.call), oneOf(random, time.Second, 3*time.Second, s.deadline)
	if oneIn(4) && !load.Undated {
		s.shortenMemory(oneOf(random, time.Second, 2*time.Second))
	}
	if oneIn(2) {
		s.weather = drawWeather(random)
	}
	s.drawSockets(seed)
	s.drawMistakes(seed)
	s.drawRetries(seed)
	s.drawRetentionCut(seed)
	s.drawOutage(seed)
	s.drawVendors(seed)
	s.drawInstances(seed)
	s.drawWithout(seed)
	s.drawAddresses(seed)
	s.drawSpares(seed)
	s.drawNotices(seed)
	s.drawUpgrade(seed)
	s.drawHandovers(seed)
	s.drawFullDisks(seed)
	return s
}

// shortenMemory makes records expire as soon as the configuration would allow.
func (s *setup) shortenMemory(window time.Duration) {
	s.window, s.ahead, s.deadline = window, window/4, window
	s.retention = s.window + s.ahead + s.deadline
	s.deadline -= time.Duration(s.settings().DeadlineMs)*ms - window // With the allowance for lag, it is one window.
}

func (s *setup) system(name string) *systemSetup {
	return &s.systems[slices.IndexFunc(s.systems, func(system systemSetup) bool { return system.name == name })]
}

func (s *setup) settings() *wire.Settings {
	return replica.AllowingForLag(&wire.Settings{
		Total: s.total, WindowMs: s.window.Milliseconds(), AheadMs: s.ahead.Milliseconds(),
		DeadlineMs: s.deadline.Milliseconds(), RetentionMs: s.retention.Milliseconds(),
		MaxInFlight: uint32(s.maxInFlight), CallTicks: uint32(s.call / replica.TickInterval),
		Deferrable: s.deferrable, MaxDeferred: uint32(s.maxDeferred),
	})
}
