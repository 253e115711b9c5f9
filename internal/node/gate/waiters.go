package gate

import "runtime"

// A client that makes a request for each task needs room for its rate times its wait. To give that to
// everybody would give it to a flood too, so only a task that the replica is working on brings its own.
const (
	// waiterBytes covers an HTTP/1.1 connection and its request, or twice an HTTP/2 stream, since a holder may use half.
	waiterBytes = connBytes + 2*requestBytes
	// A machine with more cores serves more, and has more memory.
	waitersPerCore, maxWaiterCores = 1024, 16
)

// LendToWaiters lets [Conn.BeginWait] enlarge the members' budget, by up to 48 MiB for each core.
func (l *Listener) LendToWaiters() {
	l.maxWaiters.Store(int32(waitersPerCore * min(runtime.GOMAXPROCS(0), runtime.NumCPU(), maxWaiterCores)))
}

func (l *Listener) memberBudget() int {
	return l.limits.MemberBytes + int(min(l.waiters.Load(), l.maxWaiters.Load()))*waiterBytes
}

// BeginWait says that a request of the connection's waits for its task, until EndWait.
func (c *Conn) BeginWait() {
	if c != nil {
		c.gate.waiters.Add(1)
	}
}

// EndWait undoes a BeginWait.
func (c *Conn) EndWait() {
	if c != nil {
		c.gate.waiters.Add(-1)
	}
}
