package gate

import "runtime"

// A client that makes a request for each task needs room for its rate times its wait. To give that to
// everybody would give it to a flood too, so only a task that the replica is working on brings its own.
const (
	// waiterBytes covers an HTTP/1.1 connection and its request, or twice an HTTP/2 stream, since a holder may use half.
	waiterBytes = connBytes + 2*requestBytes
	// placeBytes makes room of the connections that may still come, so that a holder is Crowded just before there are too many.
	placeBytes = 256 << 10
	// A machine with more cores serves more, and has more memory.
	waitersPerCore, maxWaiterCores = 1024, 16
)

// LendToWaiters lets [Conn.BeginWait] enlarge the members' budget, by up to 48 MiB for each core, and
// for as long as they have fewer than that many connections.
func (l *Listener) LendToWaiters(connections int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.maxMembers, l.maxWaiters = connections, waitersPerCore*min(runtime.GOMAXPROCS(0), runtime.NumCPU(), maxWaiterCores)
}

func (l *Listener) lent() int { return min(int(l.waiters.Load()), l.maxWaiters) * waiterBytes }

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
