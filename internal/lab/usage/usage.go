// Package usage measures the CPU, memory and disk of running processes. It reads
// /proc, and so needs Linux.
package usage

import (
	"io/fs"
	"path/filepath"
	"time"

	"github.com/prometheus/procfs"
)

const (
	// A process that ends takes up to one interval's CPU time with it, unseen.
	interval = 100 * time.Millisecond
	// Walking the folders costs more, so a Point is kept less often.
	pointInterval = 5 * time.Second
	mib           = 1 << 20
)

// Subject is a node to measure, through any restarts.
type Subject struct {
	Name string
	// Service says that it is under test, and no part of the proving ground.
	Service bool
	// PID returns 0 while it is not running.
	PID func() int
	// Data is its disk, if that is to be measured.
	Data string
	// Metrics, if set, returns its page of metrics.
	Metrics func() ([]byte, error)
}

// Report covers the time from Start to Stop.
type Report struct {
	Began   time.Time `json:"began"`
	Seconds float64   `json:"seconds"`
	Machine Machine   `json:"machine"`
	Nodes   []Use     `json:"nodes"`
	// Service is the nodes under test together.
	Service Use `json:"service"`
}

// Use is what one node used, or several.
type Use struct {
	Name       string  `json:"name"`
	Service    bool    `json:"service"`
	CPUSeconds float64 `json:"cpu_s"`
	// CPUPerThousand is set by PerTasks.
	CPUPerThousand float64 `json:"cpu_s_per_1000_tasks"`
	// PeakMiB is the most resident memory that was seen.
	PeakMiB float64 `json:"peak_mib"`
	// Activity is set for a subject that ran all through.
	Activity *Activity `json:"activity,omitempty"`
	// Points are kept for a subject with Data.
	Points []Point `json:"points,omitempty"`
}

// Point is a node's size at one moment.
type Point struct {
	Second    float64 `json:"second"`
	MemoryMiB float64 `json:"memory_mib"`
	DiskMiB   float64 `json:"disk_mib"`
}

// PerTasks spreads the CPU time over that many tasks.
func (r *Report) PerTasks(tasks int) {
	thousands := float64(max(tasks, 1)) / 1000
	r.Service.CPUPerThousand = r.Service.CPUSeconds / thousands
	for i := range r.Nodes {
		r.Nodes[i].CPUPerThousand = r.Nodes[i].CPUSeconds / thousands
	}
}

// Meter samples its subjects in the background.
type Meter struct {
	subjects      []Subject
	last          []reading
	report        Report
	atStart       Machine
	activities    chan []Activity
	nextPoint     time.Duration
	stop, stopped chan struct{}
}

// reading is zero for a node that is not running.
type reading struct {
	pid                   int
	cpuSeconds, memoryMiB float64
}

// Start begins measuring. The caller must Stop.
func Start(subjects []Subject) *Meter {
	m := &Meter{subjects: subjects, atStart: readMachine(), stop: make(chan struct{}), stopped: make(chan struct{})}
	m.report.Began, m.report.Service.Name = time.Now(), "service"
	for _, s := range subjects {
		m.last = append(m.last, read(s.PID()))
		m.report.Nodes = append(m.report.Nodes, Use{Name: s.Name, Service: s.Service})
	}
	m.activities = make(chan []Activity, 1)
	go func() { m.activities <- readActivities(subjects) }()
	go func() {
		defer close(m.stopped)
		for {
			select {
			case <-time.After(interval):
				m.sample()
			case <-m.stop:
				return
			}
		}
	}()
	return m
}

// Stop ends the measurement.
func (m *Meter) Stop() *Report {
	close(m.stop)
	<-m.stopped
	m.sample()
	m.report.Machine = readMachine().since(m.atStart)
	before := <-m.activities
	for i, now := range readActivities(m.subjects) {
		m.report.Nodes[i].Activity = now.since(before[i])
	}
	return &m.report
}

func (m *Meter) sample() {
	elapsed := time.Since(m.report.Began)
	m.report.Seconds = elapsed.Seconds()
	var serviceMiB float64
	for i, s := range m.subjects {
		now, use := read(s.PID()), &m.report.Nodes[i]
		if now.pid == 0 {
			continue
		}
		spent := now.cpuSeconds
		if now.pid == m.last[i].pid {
			spent -= m.last[i].cpuSeconds
		}
		m.last[i] = now
		use.CPUSeconds += spent
		use.PeakMiB = max(use.PeakMiB, now.memoryMiB)
		if s.Service {
			m.report.Service.CPUSeconds += spent
			serviceMiB += now.memoryMiB
		}
		if s.Data != "" && elapsed >= m.nextPoint {
			use.Points = append(use.Points, Point{elapsed.Seconds(), now.memoryMiB, FolderMiB(s.Data)})
		}
	}
	m.report.Service.PeakMiB = max(m.report.Service.PeakMiB, serviceMiB)
	if elapsed >= m.nextPoint {
		m.nextPoint += pointInterval
	}
}

// ServiceCPUSeconds is what the running nodes under test have spent since they started.
func ServiceCPUSeconds(subjects []Subject) (seconds float64) {
	for _, s := range subjects {
		if s.Service {
			seconds += read(s.PID()).cpuSeconds
		}
	}
	return seconds
}

func read(pid int) reading {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return reading{}
	}
	stat, err := process.Stat()
	if err != nil {
		return reading{}
	}
	return reading{pid, stat.CPUTime(), float64(stat.ResidentMemory()) / mib}
}

// FolderMiB passes over errors, because files come and go under a running node.
func FolderMiB(dir string) float64 {
	var bytes int64
	_ = filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Name() == "builds" {
			return fs.SkipDir // A replica's copies of its executable would hide the growth of a small state.
		}
		if err == nil && entry.Type().IsRegular() {
			if info, err := entry.Info(); err == nil {
				bytes += info.Size()
			}
		}
		return nil
	})
	return float64(bytes) / mib
}
