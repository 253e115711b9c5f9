package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"larchfield.example/unidose/internal/lab/history"
	"larchfield.example/unidose/internal/lab/usage"
	"larchfield.example/unidose/internal/lab/waits"
	"larchfield.example/unidose/internal/setup/config"
)

// Cost is what was spent while the meter ran, for each order that was served in that time.
type Cost struct {
	Served          int     `json:"served"`
	ServedPerSecond float64 `json:"served_per_s"`
	// These are microseconds of CPU. Split divides the nodes', if Options.Split asked for it.
	NodesUS    float64      `json:"nodes_us"`
	Split      *usage.Split `json:"split_us,omitempty"`
	DriverUS   float64      `json:"driver_us"`
	StandinsUS float64      `json:"standins_us"`
	Packets    float64      `json:"packets"`
	// StolenCores is for the whole machine, and not for each order.
	StolenCores float64 `json:"stolen_cores"`
}

func (r *run) cost() (cost Cost, err error) {
	report := r.usage
	length := time.Duration(report.Seconds * float64(time.Second))
	if cost.Served, err = servedBetween(r.histories, report.Began, report.Began.Add(length)); err != nil {
		return cost, err
	}
	report.PerTasks(cost.Served)
	each := func(total float64) float64 { return total / float64(max(cost.Served, 1)) }
	cost.ServedPerSecond, cost.StolenCores = float64(cost.Served)/report.Seconds, report.Machine.StolenSeconds/report.Seconds
	cost.NodesUS, cost.Packets = each(report.Service.CPUSeconds*1e6), each(float64(report.Machine.Packets))
	standins := r.nodes(func(n config.Node) bool { return n.Role == config.RoleStandin })
	for _, use := range report.Nodes {
		if use.Name == driver {
			cost.DriverUS = each(use.CPUSeconds * 1e6)
		} else if slices.ContainsFunc(standins, func(n config.Node) bool { return n.Name == use.Name }) {
			cost.StandinsUS += each(use.CPUSeconds * 1e6)
		}
	}
	return cost, nil
}

// servedBetween counts the orders whose first acknowledgment came in that time. A backlog that
// is worked off later is not counted, since neither is the CPU time that it takes.
func servedBetween(histories []string, from, to time.Time) (served int, err error) {
	firstUS := map[uint64]int64{}
	for _, path := range histories {
		err = errors.Join(err, history.Each(path, func(a *history.Attempt) {
			if a.Op == "order" && a.HTTP == http.StatusOK {
				id := xxhash.Sum64String(a.Request.Hospital + "/" + a.Request.OrderID)
				firstUS[id] = min(cmp.Or(firstUS[id], a.EndUS), a.EndUS)
			}
		}))
	}
	for _, at := range firstUS {
		if from.UnixMicro() <= at && at < to.UnixMicro() {
			served++
		}
	}
	return served, err
}

// split plays the result's trace again with the nodes profiled, so that profiling is in none of
// the result's waits and totals. It takes only the shares from that run.
func split(ctx context.Context, row row, options Options, result *Result) (err error) {
	if options.ProfileDir == "" {
		if options.ProfileDir, err = os.MkdirTemp(options.Dir, "unidose-profiles-"); err != nil {
			return err
		}
		defer os.RemoveAll(options.ProfileDir)
	}
	options.Seed = result.Seed
	profiled, err := runRow(ctx, row, options)
	if err != nil {
		return fmt.Errorf("in the profiled run: %w", err)
	}
	return result.splitAs(profiled, options.ProfileDir)
}

// splitAs divides the nodes' time as the profiles of a run do, which may be this one.
func (r *Result) splitAs(profiled *Result, profileDir string) error {
	var paths []string
	for _, use := range profiled.Usage.Nodes {
		if use.Service {
			paths = append(paths, profilePath(profileDir, r.Row, use.Name))
		}
	}
	shares, err := usage.SplitProfiles(r.Cost.NodesUS, profiled.lifeCPUSeconds, paths)
	if err == nil {
		r.Cost.Split = &shares
	}
	return err
}

func profilePath(dir, row, node string) string { return filepath.Join(dir, row+"-"+node+".prof") }

// costText is the cost as pairs of a name and a number, which a script can pick from.
func (r *Result) costText() string {
	c, states := r.Cost, r.Waits.States
	var parts string
	if c.Split != nil {
		parts = fmt.Sprintf(" (path %.1f engine %.1f store %.1f)", c.Split.Path, c.Split.Engine, c.Split.Store)
	}
	return fmt.Sprintf("served %.0f/s refused %d unfinished %d  an order: µs nodes %.1f%s driver %.1f stand-ins %.1f, packets %.2f  stolen %.2f cores",
		c.ServedPerSecond, r.Waits.Overloaded, states[waits.Unfinished], c.NodesUS, parts, c.DriverUS, c.StandinsUS, c.Packets, c.StolenCores)
}
