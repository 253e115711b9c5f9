package usage

import (
	"regexp"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/procfs"
)

// Activity is what a process did with its time.
type Activity struct {
	pid     int
	at      time.Time
	Seconds float64 `json:"seconds"`
	// KernelSeconds is a part of its CPU time.
	KernelSeconds float64 `json:"kernel_s"`
	// QueuedSeconds is how long its threads were ready to run and had no processor, and Runs how often they got one.
	QueuedSeconds float64 `json:"queued_s"`
	Runs          float64 `json:"runs"`
	PageFaults    float64 `json:"page_faults"`
	// Work has a node's own counts, by a metric's name and kind, such as "work_seconds engine".
	Work map[string]float64 `json:"work"`
}

// readActivities counts from each process's start, and leaves at zero what it can't read.
func readActivities(subjects []Subject) []Activity {
	all := make([]Activity, len(subjects))
	var reading sync.WaitGroup
	for i, s := range subjects {
		reading.Go(func() { all[i] = readActivity(s) })
	}
	reading.Wait()
	return all
}

var workLine = regexp.MustCompile(`(?m)^\w+?_(work|work_seconds|stall_seconds)_total\{.*kind="(\w+)".*\} (\S+)$`)

func readActivity(s Subject) Activity {
	a := Activity{pid: s.PID(), Work: map[string]float64{}}
	if s.Metrics != nil && a.pid != 0 {
		page, _ := s.Metrics()
		for _, line := range workLine.FindAllStringSubmatch(string(page), -1) {
			a.Work[line[1]+" "+line[2]], _ = strconv.ParseFloat(line[3], 64)
		}
	}
	a.at = time.Now()
	if process, err := procfs.NewProc(a.pid); err == nil {
		stat, _ := process.Stat()
		stat.UTime = 0
		a.KernelSeconds, a.PageFaults = stat.CPUTime(), float64(stat.MinFlt+stat.MajFlt)
	}
	threads, _ := procfs.AllThreads(a.pid)
	for _, thread := range threads {
		stat, _ := thread.Schedstat()
		a.QueuedSeconds += time.Duration(stat.WaitingNanoseconds).Seconds()
		a.Runs += float64(stat.RunTimeslices)
	}
	return a
}

// since returns nil unless both are of one process.
func (a Activity) since(before Activity) *Activity {
	if a.pid == 0 || a.pid != before.pid {
		return nil
	}
	a.Seconds = a.at.Sub(before.at).Seconds()
	a.KernelSeconds -= before.KernelSeconds
	a.QueuedSeconds -= before.QueuedSeconds
	a.Runs -= before.Runs
	a.PageFaults -= before.PageFaults
	for name := range a.Work {
		a.Work[name] -= before.Work[name]
	}
	return &a
}
