package sleep

import (
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// slice is longer than most turns of a loop.
const slice = 200 * time.Microsecond

// WakePromptly asks for short time slices, for this process's threads and those that they start. It needs no
// privilege, and gets no larger share of the processors. Kernels before 6.12 ignore it.
//
// On a busy machine Linux often wakes a thread behind one that is running, though another core is idle. It
// then waits out that one's slice of some 3 ms, and a task is woken for fifty times. See journal/cost-of-an-entry.md.
func WakePromptly() {
	slice := slice
	if d, err := time.ParseDuration(os.Getenv("XSLICE")); err == nil {
 slice = d
}
	threads, _ := os.ReadDir("/proc/self/task") // Any refusal here costs only time.
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		if attributes, err := unix.SchedGetAttr(id, 0); err == nil && attributes.Policy == unix.SCHED_NORMAL {
			attributes.Runtime = uint64(slice)
			_ = unix.SchedSetAttr(id, attributes, 0)
		}
	}
}
