// Package operator holds what people do when the service cannot know by itself:
// settle calls in doubt, and vouch for disks. All of it is safe to do twice.
package operator

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/ops/actionlog"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/once/onceclient"
)

// maxResolving bounds the resolutions that are on their way at once.
const maxResolving = 1024

// The reasons that reconcile gives for its voids.
const (
	whyVoid   = "reconcile: the action log shows it void"
	whyAbsent = "reconcile: the action log does not show it performed after a restart"
)

// Service is the part of *onceclient.Client that settles doubts and raises incidents.
type Service interface {
	Doubts(ctx context.Context, system string) ([]onceclient.Doubt, error)
	Resolve(ctx context.Context, tenant, id string, resolution onceclient.Resolution) error
	Record(ctx context.Context, tenant, id string) (onceclient.Record, error)
	CallAttempts(ctx context.Context, replicaURL, system string, after uint64) (onceclient.CallAttempts, error)
	ParkedAttempts(ctx context.Context, replicaURL, system, parked string) (onceclient.CallAttempts, error)
	NarrowAttempts(ctx context.Context, replicaURL, label string, after uint64, parked string, others []string) (onceclient.CallAttempts, error)
	SubmitEvidence(ctx context.Context, tenant, id string, evidence onceclient.Evidence) error
	Incidents(ctx context.Context, closedToo bool) ([]onceclient.Incident, error)
	Homes(ctx context.Context, replicaURL string) (func(tenant string) (cell string), error)
	CellsDeployed() []string
}

// A LogFile is read more than once.
type LogFile interface {
	io.ReadSeeker
	io.ReaderAt
}

// Reconciliation holds one instance's action log against what the cells believe. It settles
// the calls in doubt, and raises an incident for each belief that the log contradicts.
type Reconciliation struct {
	App    *app.Definition
	System string
	// Instance is empty for the unnamed one.
	Instance string
	// Tenants are those that the configuration lists for it.
	Tenants []string
	Log     LogFile
	// VoidAbsent was listed before the system's last restart, and Log is read
	// after it. So a call that is here and not in Log can no longer arrive.
	// It is nil if nothing is attested, and empty if nothing was in doubt.
	VoidAbsent []onceclient.Doubt
	// Unconfirmed, if set, is told of each call that a person resolved as performed and that Log
	// lacks, unless that is proof against the person.
	Unconfirmed func(call string)
	// Covered, if set, is told how much of Log was read and matched.
	Covered func(actionlog.Coverage)
	// Cells has the URL of a replica of each cell that the system serves.
	Cells []string
	// Configured names the cells of the configuration that Cells was taken from.
	Configured []string
	// Total says that the deployment has one lane a system.
	Total bool
	// OneConnection says that all of an epoch's calls share one connection.
	OneConnection bool
	// Settle says that the cells ask the system about their doubts. A void in Log is then worth no more than an
	// absence, since it may be the answer of a controller that never had the call.
	Settle bool
	// Patience, unless zero, is how long each request is tried for.
	Patience time.Duration
}

// NewReconciliation returns one for that system of the deployment.
func NewReconciliation(deployment *config.Deployment, system *config.System, log LogFile, voidAbsent []onceclient.Doubt) Reconciliation {
	r := Reconciliation{
		App: deployment.App, System: system.Name, Instance: system.Instance, Tenants: system.Tenants, Log: log,
		Total: deployment.Ordering == config.OrderingTotal, OneConnection: !system.HasSockets(), Settle: system.Settle,
	}
	for _, cell := range deployment.Cells {
		r.Configured = append(r.Configured, cell.Name)
	}
	for _, cell := range deployment.CellsOf(system) {
		r.Cells = append(r.Cells, cell.Replicas[0].URL())
	}
	// Another region's calls are absent from this log, and may well have happened.
	r.VoidAbsent = slices.DeleteFunc(slices.Clone(voidAbsent), func(doubt onceclient.Doubt) bool {
		cell, _ := callid.Origin(doubt.Call) // A list that was made by hand may have nothing but calls.
		return !system.Serves(cell)
	})
	return r
}

// Tally says what became of the calls that were in doubt.
type Tally struct {
	Performed int `json:"performed"`
	Void      int `json:"void"`
	// Meanwhile counts those that were found settled already.
	Meanwhile int `json:"meanwhile"`
	// Left counts those of which the log proves nothing.
	Left int `json:"left"`
	// Incidents counts the system's open incidents, old and new.
	Incidents int `json:"incidents"`
}

func (t Tally) String() string {
	return fmt.Sprintf("%d performed, %d never performed, %d settled meanwhile, %d left in doubt, %d open incidents",
		t.Performed, t.Void, t.Meanwhile, t.Left, t.Incidents)
}

// A verdict is a resolution for one doubt.
type verdict struct {
	doubt      onceclient.Doubt
	resolution onceclient.Resolution
}

// Run settles nothing unless it can read the whole log. If a call is to be void for
// being absent, it also settles nothing if there is any sign that the log is not whole.
//
// A void call is made again, and must not pass a later one of its lane unnoticed.
// So the performed calls go first, and then each lane's voids from the newest back.
// The contradictions go between: one may show that a call must not be made again.
//
// If some cells don't answer, it reconciles the others, and returns an *onceclient.UnreachedError.
// It then voids no call for being absent.
func (r Reconciliation) Run(ctx context.Context, service Service) (Tally, error) {
	listing, cancel := r.patiently(ctx)
	defer cancel()
	doubts, err := service.Doubts(listing, r.System)
	unreached, partial := errors.AsType[*onceclient.UnreachedError](err)
	if err != nil && !partial {
		return Tally{}, err
	}
	doubts = DoubtsAt(r.Instance, doubts)
	// The log would not be held against the other cells' records, so a cut one could pass for whole.
	for _, cell := range service.CellsDeployed() {
		if !slices.Contains(r.Configured, cell) {
			return Tally{}, fmt.Errorf("the replicas have a cell %s, which this configuration lacks: use a folder that is as current as theirs", cell)
		}
	}
	// A cell that this system does not serve is not missed.
	missed := slices.ContainsFunc(r.Cells, unreached.Lacks)
	r.Cells = slices.DeleteFunc(slices.Clone(r.Cells), unreached.Lacks)
	if !missed {
		return r.settle(ctx, service, doubts)
	}
	var incomplete error = unreached
	if r.VoidAbsent != nil {
		r.VoidAbsent, incomplete = nil, fmt.Errorf("%w\n%w", unreached, ErrCellMissed)
	}
	tally, err := r.settle(ctx, service, doubts)
	return tally, cmp.Or(err, incomplete)
}

// DoubtsAt keeps those of a system's doubts that are the named instance's.
func DoubtsAt(instance string, doubts []onceclient.Doubt) []onceclient.Doubt {
	return slices.DeleteFunc(slices.Clone(doubts), func(doubt onceclient.Doubt) bool { return doubt.Instance != instance })
}

func (r Reconciliation) settle(ctx context.Context, service Service, doubts []onceclient.Doubt) (tally Tally, err error) {
	began, counts := time.Now(), r.countLanes(doubts)
	log, err := r.readLog(callsOf(doubts), counts.follow)
	if err != nil {
		return tally, err
	}
	performed, void, absent := r.judge(doubts, log.wanted)
	// The survey may read every record, so it holds up the performed calls only if it must.
	surveyed := sync.OnceValues(func() (*actionlog.Survey, error) { return r.survey(ctx, service, log, began) })
	if len(absent) > 0 {
		s, err := surveyed()
		if err == nil {
			err = r.checkWhole(absent, log, counts, s)
		}
		if err != nil {
			return tally, err
		}
	}
	if tally.Performed, _, err = r.apply(ctx, service, slices.Collect(slices.Chunk(performed, 1))); err != nil {
		return tally, err
	}
	s, err := surveyed()
	if err != nil {
		return tally, err
	}
	if r.Covered != nil {
		coverage := s.Coverage(len(log.torn) > 0)
		coverage.Foreign = log.foreign
		r.Covered(coverage)
	}
	submitting := r.newSubmitter(service)
	if err = r.submitDisputed(ctx, submitting, s); err == nil {
		err = r.submitNeverPerformed(ctx, submitting, log, counts, s)
	}
	untaken := submitting.Wait()
	if err != nil {
		return tally, errors.Join(err, untaken)
	}
	void = slices.DeleteFunc(void, submitting.holdsBack)
	if tally.Void, tally.Left, err = r.apply(ctx, service, r.newestFirst(void)); err != nil {
		return tally, err
	}
	tally.Left += len(doubts) - len(performed) - len(void)
	tally.Meanwhile = len(doubts) - tally.Left - tally.Performed - tally.Void
	tally.Incidents, err = r.countIncidents(ctx, service)
	return tally, errors.Join(untaken, err)
}

func (r Reconciliation) survey(ctx context.Context, service Service, log *reading, began time.Time) (*actionlog.Survey, error) {
	s := actionlog.NewSurvey(log.Index, callsOf(r.VoidAbsent))
	s.BeganUS, s.OnlyLogged = began.UnixMicro(), r.VoidAbsent == nil
	s.Instance, s.MaySpeakForAnother = &r.Instance, r.Settle
	err := s.Run(ctx, r.Cells, false, func(ctx context.Context, cell string, after uint64, parked string) (onceclient.CallAttempts, error) {
		ctx, cancel := r.patiently(ctx)
		defer cancel()
		page, err := listNarrowly(ctx, service, cell, wire.Label(r.System, r.Instance), after, parked, log.tenants)
		if err != nil {
			return page, err
		}
		contradicted, err := log.contents.contradicted(page.Attempts)
		s.Dispute(contradicted)
		return page, err
	})
	if err == nil && s.Stray.Call != "" && log.Matched() == 0 {
		err = fmt.Errorf("%s is a call to %s, so this is the wrong log", s.Stray.Call, wire.Label(r.System, s.Stray.Instance))
	}
	return s, err
}

func (r Reconciliation) patiently(ctx context.Context) (context.Context, context.CancelFunc) {
	if r.Patience == 0 {
		return context.WithCancel(ctx)
	}
	return context.WithTimeout(ctx, r.Patience)
}

func callsOf(doubts []onceclient.Doubt) map[string]bool {
	calls := make(map[string]bool, len(doubts))
	for _, doubt := range doubts {
		calls[doubt.Call] = true
	}
	return calls
}

// judge also returns those of the void calls that are void only for being absent.
func (r Reconciliation) judge(doubts []onceclient.Doubt, logged actionlog.Findings) (performed, void []verdict, absent []onceclient.Doubt) {
	// A redelivery after the list was made may have come after the restart too.
	type sending struct {
		call         string
		redeliveries uint32
	}
	attested := map[sending]bool{}
	for _, listed := range r.VoidAbsent {
		attested[sending{listed.Call, listed.Redeliveries}] = true
	}
	for _, doubt := range doubts {
		switch evidence := logged[doubt.Call]; {
		case evidence != nil && len(evidence.Replies) > 0:
			if reply := actionlog.UsableReply(r.App, doubt.Call, standingReply(doubt, evidence.Replies)); reply != nil {
				performed = append(performed, verdict{doubt, onceclient.Resolution{Call: doubt.Call, Reply: reply, Logged: true, Why: actionlog.WhyPerformed}})
			}
		case evidence != nil && !r.Settle:
			void = append(void, verdict{doubt, onceclient.Resolution{Call: doubt.Call, Void: true, Why: whyVoid, Redeliveries: doubt.Redeliveries}})
		case attested[sending{doubt.Call, doubt.Redeliveries}]:
			void = append(void, verdict{doubt, onceclient.Resolution{Call: doubt.Call, Void: true, Why: whyAbsent, Redeliveries: doubt.Redeliveries}})
			absent = append(absent, doubt)
		}
	}
	return performed, void, absent
}

// standingReply picks the performance that the cell has heard of, since it may take no other. The rest become incidents.
func standingReply(doubt onceclient.Doubt, logged []json.RawMessage) []byte {
	ref := engine.RefOf(doubt.Reply)
	if i := slices.IndexFunc(logged, func(reply json.RawMessage) bool { return ref != "" && engine.RefOf(reply) == ref }); i >= 0 {
		return logged[i]
	}
	if len(logged) > 1 && doubt.Reply != nil && !wire.IsNotFinal(doubt.Reply) {
		return doubt.Reply
	}
	return logged[0]
}

// newestFirst splits verdicts into a queue for each lane. Any coarser, and a
// busy tenant's voids would take hundreds of round trips, one after another.
func (r Reconciliation) newestFirst(verdicts []verdict) (queues [][]verdict) {
	slices.SortFunc(verdicts, func(a, b verdict) int { return compareTurns(r.App.Rules, b.doubt.Call, a.doubt.Call) })
	type queue struct {
		cell string
		actionlog.TenantLane
		// alone is the id of a call that has no lane.
		alone string
	}
	places := map[queue]int{}
	for _, v := range verdicts {
		key := queue{cell: v.doubt.Cell}
		switch {
		case r.Total:
		case v.doubt.Lane == "":
			key.alone = v.doubt.Call
		default:
			key.TenantLane = laneOf(v.doubt)
		}
		if _, known := places[key]; !known {
			places[key], queues = len(queues), append(queues, nil)
		}
		queues[places[key]] = append(queues[places[key]], v)
	}
	return queues
}

// compareTurns puts two calls of one cell in the order in which a lane makes them: by their
// tasks' positions, and within a task as the application lists its calls.
func compareTurns(rules engine.Rules, a, b string) int {
	_, positionA := callid.Origin(a)
	_, positionB := callid.Origin(b)
	indexA, _ := engine.FindCall(rules, callid.Name(a))
	indexB, _ := engine.FindCall(rules, callid.Name(b))
	return cmp.Or(cmp.Compare(positionA, positionB), cmp.Compare(indexA, indexB))
}

// apply works through the queues side by side, and counts what took effect and what was outdated.
func (r Reconciliation) apply(ctx context.Context, service Service, queues [][]verdict) (int, int, error) {
	var applied, outdated atomic.Int64
	resolving, ctx := errgroup.WithContext(ctx)
	resolving.SetLimit(maxResolving)
	for _, queue := range queues {
		resolving.Go(func() error {
			for _, v := range queue {
				waiting, cancel := r.patiently(ctx)
				tenant, id := v.doubt.Task()
				v.resolution.Instance = r.Instance
				err := service.Resolve(waiting, tenant, id, v.resolution)
				cancel()
				switch {
				case err == nil:
					applied.Add(1)
				case errors.Is(err, onceclient.ErrNotInDoubt):
				case v.resolution.Void && r.isOutdated(ctx, service, v.doubt):
					outdated.Add(1)
				default:
					return fmt.Errorf("%s: %w", v.doubt.Call, err)
				}
			}
			return nil
		})
	}
	err := resolving.Wait()
	return int(applied.Load()), int(outdated.Load()), err
}

// isOutdated reports whether the call has been redelivered or settled since it was listed.
func (r Reconciliation) isOutdated(ctx context.Context, service Service, listed onceclient.Doubt) bool {
	ctx, cancel := r.patiently(ctx)
	defer cancel()
	doubts, err := service.Doubts(ctx, r.System)
	return err == nil && !slices.ContainsFunc(doubts, func(doubt onceclient.Doubt) bool {
		return doubt.Call == listed.Call && doubt.Redeliveries == listed.Redeliveries
	})
}
