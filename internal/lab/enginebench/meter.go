package enginebench

import (
	"cmp"
	"encoding/json"
	"os"
	"runtime"
	"runtime/pprof"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// A moment is the time by the wall and by the calling thread's use of a processor.
type moment struct {
	wall time.Time
	cpu  time.Duration
}

func now() moment { return moment{time.Now(), cpuClock(unix.CLOCK_THREAD_CPUTIME_ID)} }

func cpuClock(id int32) time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(id, &t) // Both clocks exist on Linux and on macOS.
	return time.Duration(t.Nano())
}

// A cost is that of one kind of work on the loop's thread.
type cost struct {
	CPU, Wall time.Duration
	// Longest is by the wall.
	Longest time.Duration
}

func (c *cost) add(began moment) (ended moment) {
	ended = now()
	wall := ended.wall.Sub(began.wall)
	c.CPU, c.Wall, c.Longest = c.CPU+ended.cpu-began.cpu, c.Wall+wall, max(c.Longest, wall)
	return ended
}

// spent counts from the last mark.
type spent struct {
	Entries, Reads, Checkpoints cost
	// Views is the reading of records and histories for clients, which a replica does off its loop.
	Views cost
}

type meter struct {
	spent   spent
	profile *os.File
}

type markRequest struct{ StartProfile, HeapProfile string }

// A mark is the engine's process between two checkpoints. But for Spent, it counts from the start.
type mark struct {
	Spent spent
	// OtherThreads is the processor time of all but the loop's.
	OtherThreads                time.Duration
	Allocations, AllocatedBytes uint64
	WrittenBytes, PeakBytes     uint64
	// Filed counts the records, those that have expired too.
	Filed, Expired uint64
}

func (h *host) mark(f frame) error {
	var request markRequest
	if err := cmp.Or(json.Unmarshal(f, &request), h.awaitDisk()); err != nil {
		return err
	}
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	m := mark{
		Spent: h.spent, OtherThreads: cpuClock(unix.CLOCK_PROCESS_CPUTIME_ID) - now().cpu,
		Allocations: memory.Mallocs, AllocatedBytes: memory.TotalAlloc,
	}
	h.spent = spent{}
	frozen := h.store.Freeze()
	defer frozen.Close()
	records := h.engine.View(frozen).Export(h.engine.LastSlot())
	m.Filed, m.Expired = records.Last, records.Expired
	// Where there is no /proc, these stay zero.
	if self, err := procfs.Self(); err == nil {
		io, ioErr := self.IO()
		status, statusErr := self.NewStatus()
		if err := cmp.Or(ioErr, statusErr); err != nil {
			return err
		}
		// The first misses what is written through a mapping, and the second a folder in memory.
		m.WrittenBytes, m.PeakBytes = max(io.WChar-h.sentBytes, io.WriteBytes), status.VmHWM
	}
	encoded, err := json.Marshal(m)
	return cmp.Or(err, h.switchProfiles(request), h.send(encoded))
}

func (m *meter) switchProfiles(request markRequest) (err error) {
	if m.profile != nil {
		pprof.StopCPUProfile()
		if err, m.profile = m.profile.Close(), nil; err != nil {
			return err
		}
	}
	if request.HeapProfile != "" {
		file, err := os.Create(request.HeapProfile)
		if err != nil {
			return err
		}
		runtime.GC()
		return cmp.Or(pprof.WriteHeapProfile(file), file.Close())
	}
	if request.StartProfile == "" {
		return nil
	}
	if m.profile, err = os.Create(request.StartProfile); err != nil {
		return err
	}
	return pprof.StartCPUProfile(m.profile)
}
