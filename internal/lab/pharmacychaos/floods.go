package pharmacychaos

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"larchfield.example/unidose/internal/lab/chaos"
	"larchfield.example/unidose/internal/lab/flood"
	"larchfield.example/unidose/internal/lab/usage"
	"larchfield.example/unidose/internal/ops/survey"
	"larchfield.example/unidose/internal/setup/access"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/sys/sleep"
)

const (
	// floodedReplicas is a majority, with the leader in it. There are not enough file
	// descriptors for all five.
	floodedReplicas = 3
	// warmUp gives the exports some records to scan.
	warmUp        = 3 * time.Second
	maxReplicaMiB = 1024
	restartedShim = "shim-cabinet"
	// hostileHospital is none that honest traffic uses.
	hostileHospital = "hostile"
	// staleOrder is a line that only the log can refuse. It leaves the audit nothing to explain.
	staleOrder = `{"hospital":"` + hostileHospital + `","order_id":"o","body":` +
		`{"patient":"p","cabinet":"c","drug":"d0001","quantity":1,"ordered_at":"2020-01-01T00:00:00Z"}}`
)

var (
	longOrder = `{"hospital":"` + hostileHospital + `","order_id":"` + strings.Repeat("x", 65_000) + `","body":{}}`
	// wordyOrder has a unit whose cost to read once grew with the square of its length.
	wordyOrder = "ORC|NW|o\rRXE||d0001||||||||1|tablet" + strings.Repeat(" oral", 2000) + strings.Repeat("^tab", 2000) + "\r"
)

// hostileTokens are valid, and belong to hostileHospital.
type hostileTokens struct{ reading, ordering, streaming string }

func (r *run) issueHostileTokens() (err error) {
	issue := func(name string, role access.Role) string {
		token, failure := access.Issue(r.Deployment.App, r.Deployment.Dir, "hostile-"+name, []string{hostileHospital}, []access.Role{role})
		err = errors.Join(err, failure)
		return token
	}
	// A token that holds too much gets no new stream, so the streams that must get through have their own.
	r.hostile = hostileTokens{issue("reading", access.Reading), issue("ordering", access.Submitting), issue("streaming", access.Submitting)}
	return err
}

// FloodReport is how honest clients and the replicas fared beside the floods.
type FloodReport struct {
	Doors     map[string]DoorReport `json:"doors"`
	Elections uint64                `json:"elections"`
	// PeakMiB is the most resident memory that any replica had.
	PeakMiB float64 `json:"peak_mib"`
}

func (f *FloodReport) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%-22s %8s %8s %8s %10s %10s\n", "beside the floods", "honest", "failed", "resends", "median ms", "slowest ms")
	for _, name := range slices.Sorted(maps.Keys(f.Doors)) {
		d := f.Doors[name]
		fmt.Fprintf(&text, "%-22s %8d %8d %8d %10d %10d\n", name, d.Requests, d.Failed, d.Resends, d.Median.Milliseconds(), d.Slowest.Milliseconds())
	}
	fmt.Fprintf(&text, "%d elections, and at most %.0f MiB in a replica\n", f.Elections, f.PeakMiB)
	return text.String()
}

func (f *FloodReport) check() (err error) {
	for name, door := range f.Doors {
		if door.Failed > 0 || door.Requests == 0 {
			err = errors.Join(err, fmt.Errorf("%s: %d of %d honest requests were not served within %v", name, door.Failed, door.Requests, honestLimit))
		}
	}
	if f.Elections > 0 {
		err = errors.Join(err, fmt.Errorf("there were %d elections", f.Elections))
	}
	if f.PeakMiB >= maxReplicaMiB {
		err = errors.Join(err, fmt.Errorf("a replica reached %.0f MiB", f.PeakMiB))
	}
	return err
}

// floodPorts runs every flood at once, beside honest clients at every door.
func (r *run) floodPorts(ctx context.Context) error {
	sleep.For(ctx, warmUp)
	targets, termBefore, err := r.floodTargets(ctx)
	if err != nil {
		return err
	}
	report := &FloodReport{}
	r.floodReport = report
	meter := r.meterReplicas()
	report.Doors, err = r.endureFloods(ctx, targets)
	for _, use := range meter.Stop().Nodes {
		report.PeakMiB = max(report.PeakMiB, use.PeakMiB)
	}
	if err != nil {
		return err
	}
	if err := r.AwaitServing(ctx); err != nil {
		return err
	}
	_, termAfter, err := r.floodTargets(ctx)
	if err != nil {
		return err
	}
	report.Elections = termAfter - termBefore
	if err := r.EndTraffic(ctx); err != nil {
		return err
	}
	if report.Doors["JSON order"], err = r.judgeTraffic(); err != nil {
		return err
	}
	return report.check()
}

func (r *run) endureFloods(ctx context.Context, targets []config.Replica) (map[string]DoorReport, error) {
	_, shim, err := r.Deployment.Shim(restartedShim)
	if err != nil {
		return nil, err
	}
	clients, err := r.newHonestClients(targets, shim)
	if err != nil {
		return nil, err
	}
	flooding, stop := context.WithCancel(ctx)
	for _, f := range r.floods(targets, shim) {
		wait, err := f.Start(flooding)
		if err != nil {
			stop()
			return nil, err
		}
		defer wait()
	}
	defer stop()

	r.Logf("the floods have begun")
	restarted := make(chan error, 1)
	time.AfterFunc(r.floodFor/3, func() {
		r.Logf("restarting %s", shim.Name)
		restarted <- errors.Join(r.Cluster.Kill(shim.Name), r.Cluster.Start(shim.Name))
	})
	doors := clients.play(ctx, r.floodFor)
	stop()
	r.Logf("the floods are over")
	return doors, errors.Join(<-restarted, clients.writeHistory(ctx, r.newHistory("doors.jsonl")))
}

// floods are each more than its port has room for.
func (r *run) floods(targets []config.Replica, shim *config.Shim) (floods []flood.Flood) {
	add := func(address string, connections int, behave flood.Behaviour) {
		floods = append(floods, flood.Flood{Address: address, Connections: connections, Behave: behave})
	}
	const hospital = "/v1/hospitals/" + hostileHospital
	leader, reading := targets[0], r.hostile.reading
	add(shim.Monitor, 640, flood.Silent)
	add(leader.Peer, 320, flood.HalfHello)
	add(leader.Ports["mllp"], 64, flood.HalfMessage())
	add(leader.API, 3200, flood.Silent)
	add(leader.API, 256, flood.SwollenHeader())
	add(leader.API, 1, flood.Streams{Count: 1000, Path: "/v1/status", Token: reading}.Behave)
	add(leader.API, 1, flood.Streams{Count: 1000, Path: hospital + "/patients/p/doses", Token: reading}.Behave)
	add(leader.API, 1, flood.Streams{Count: 1000, Path: "/v1/export", Token: reading, Stalled: true}.Behave)
	add(leader.API, 4, flood.Streams{Count: 8000, Path: hospital + "/orders/o", Token: r.hostile.ordering, Unfinished: true}.Behave)
	add(leader.API, 2, flood.Streams{Count: 4000, Path: flood.StreamPath, Token: r.hostile.ordering, Unfinished: true}.Behave)
	add(leader.API, 16, flood.Lines{Line: staleOrder, Token: r.hostile.ordering, Stalled: true}.Behave)
	add(leader.API, 4, flood.Lines{Line: "{}", Token: r.hostile.ordering}.Behave)
	add(leader.API, 2, flood.Lines{Line: longOrder, Token: r.hostile.ordering, Stalled: true}.Behave)
	add(leader.API, 32, flood.Brackets(hospital+"/orders/o", r.hostile.streaming))
	for _, target := range targets {
		add(target.API, 16, flood.Streams{Count: 100, Path: "/nowhere", Malformed: true}.Behave)
		add(target.Ports["mllp"], 16, flood.Messages(hostileHospital, r.hostile.ordering, ""))
		add(target.Ports["mllp"], 8, flood.Messages(hostileHospital, "", wordyOrder))
		add(target.API, 2, flood.Lines{Line: staleOrder, Token: r.hostile.streaming}.Behave)
		add(target.Peer, 1280, flood.Silent)
		add(target.Ports["mllp"], 1280, flood.Silent)
		add(target.API, 4, flood.Streams{Count: 8000, Path: "/v1/status", Stalled: true}.Behave)
		add(target.API, 1, flood.Streams{Count: 1000, Path: "/readyz"}.Behave)
		add(target.API, 1, flood.Streams{Count: 5000, Path: "/v1/export", Token: reading}.Behave)
	}
	return floods
}

// floodTargets returns the first cell's leader and some of its peers, and the leader's term.
func (r *run) floodTargets(ctx context.Context) (targets []config.Replica, term uint64, err error) {
	cell := r.Deployment.Cells[0]
	err = chaos.Eventually(ctx, chaos.RecoveryLimit, func(ctx context.Context) error {
		reports, err := survey.Ask(ctx, r.Deployment.Dir, r.Cluster.Nodes())
		leader := slices.IndexFunc(reports, func(report survey.Report) bool {
			return report.Node.Cell == cell.Name && report.Status.Role == "leader"
		})
		if leader < 0 {
			return errors.Join(err, errors.New("the cell has no leader"))
		}
		targets = slices.Concat(cell.Replicas[leader:], cell.Replicas[:leader])[:floodedReplicas]
		return json.Unmarshal(reports[leader].Body, &struct{ Term *uint64 }{&term})
	})
	return targets, term, err
}

func (r *run) meterReplicas() *usage.Meter {
	var subjects []usage.Subject
	for _, member := range r.Deployment.Cells[0].Replicas {
		subjects = append(subjects, usage.Subject{Name: member.Name, PID: func() int { return r.Cluster.PID(member.Name) }})
	}
	return usage.Start(subjects)
}
