package bench

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"larchfield.example/unidose/internal/lab/usage"
	"larchfield.example/unidose/internal/node/stall"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/keys"
)

// metricsOf does not wait long, since the node may be frozen.
func (r *run) metricsOf(node config.Node) ([]byte, error) {
	url := node.URL
	if _, shim, err := r.deployment.Shim(node.Name); err == nil {
		url = "http://" + shim.Monitor
	}
	trust, err := keys.Trusting(r.deployment.Dir)
	if err != nil {
		return nil, err
	}
	client := http.Client{Timeout: time.Second, Transport: &http.Transport{TLSClientConfig: trust, DisableKeepAlives: true}}
	answer, err := client.Get(url + "/metrics")
	if err != nil {
		return nil, err
	}
	defer answer.Body.Close()
	return io.ReadAll(answer.Body)
}

func (r *Result) writeStages(text *strings.Builder) {
	fmt.Fprintf(text, "-- where the added wait goes, ms (%s), and how many of the slowest 1%% were held there\n", r.Headline)
	for _, stage := range r.Stages {
		fmt.Fprintf(text, "%-40s mean %6s  %v  with others %d, alone %d\n", stage.Name, stage.Mean, stage.Wait, stage.SlowWithOthers, stage.SlowAlone)
	}
}

// kindOf puts like processes together, by the names that init gives them.
func kindOf(use usage.Use) string {
	if words := strings.Split(use.Name, "-"); len(words) > 1 && words[1] == "cabinet" {
		return words[0] + "-cabinet"
	} else if len(words) > 1 {
		return words[0] + "-others"
	} else if use.Service {
		return "replicas"
	}
	return use.Name
}

func (r *Result) writeActivity(text *strings.Builder) {
	m, seconds := r.Usage.Machine, r.Usage.Seconds
	fmt.Fprintf(text, "-- where the time goes, in cores: programs %.1f kernel %.1f idle %.1f stolen %.1f\n",
		m.ProgramSeconds/seconds, m.KernelSeconds/seconds, m.IdleSeconds/seconds, m.StolenSeconds/seconds)
	var kinds []string
	alike := map[string][]usage.Use{}
	for _, use := range r.Usage.Nodes {
		if kind := kindOf(use); use.Activity != nil {
			if alike[kind] = append(alike[kind], use); len(alike[kind]) == 1 {
				kinds = append(kinds, kind)
			}
		}
	}
	fmt.Fprintf(text, "%-15s %6s %6s %6s %5s %6s  %s\n", "an order:", "cpu µs", "kernel", "queued", "runs", "faults", "a thread: % busy (most) × a second, % stalled")
	for _, kind := range kinds {
		r.writeAlike(text, kind, alike[kind])
	}
	if split := r.Cost.Split; split != nil {
		text.WriteString("the path, µs:")
		for _, share := range split.OfPath {
			fmt.Fprintf(text, " %s %.1f", share.Name, share.US)
		}
		text.WriteByte('\n')
	}
}

func (r *Result) writeAlike(text *strings.Builder, kind string, uses []usage.Use) {
	var cpu, kernel, queued, runs, faults float64
	mean, most := map[string]float64{}, map[string]float64{}
	for _, use := range uses {
		a := use.Activity
		each := 1 / a.Seconds / max(r.Cost.ServedPerSecond, 1)
		cpu += use.CPUPerThousand * 1e3
		kernel, queued, runs, faults = kernel+a.KernelSeconds*1e6*each, queued+a.QueuedSeconds*1e6*each, runs+a.Runs*each, faults+a.PageFaults*each
		for name, amount := range a.Work {
			mean[name] += amount / a.Seconds / float64(len(uses))
			most[name] = max(most[name], amount/a.Seconds)
		}
	}
	fmt.Fprintf(text, "%-15s %6.1f %6.1f %6.1f %5.2f %6.3f", kind, cpu, kernel, queued, runs, faults)
	for _, thread := range []string{stall.Loop, stall.Engine, stall.Sync} {
		if busy := "work_seconds " + thread; mean[busy] > 0 {
			fmt.Fprintf(text, "  %s %.0f (%.0f) ×%.0f, %.1f", thread, 100*mean[busy], 100*most[busy], mean["work "+thread], 100*mean["stall_seconds "+thread])
		}
	}
	text.WriteByte('\n')
}
