package sim

import (
	"fmt"
	"io"
	"log"

	"go.etcd.io/raft/v3"
)

// raftLogger puts Raft's remarks in the trace, and costs nothing without one.
// Raft's panics stay panics.
type raftLogger struct {
	*raft.DefaultLogger
	process *process
}

func newRaftLogger(p *process) raftLogger {
	return raftLogger{&raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}, p}
}

// Infof implements raft.Logger.
func (l raftLogger) Infof(format string, args ...any) {
	if w := l.process.w; w.trace != nil {
		w.logf("%s raft: %s", l.process, fmt.Sprintf(format, args...))
	}
}

// Warningf implements raft.Logger.
func (l raftLogger) Warningf(format string, args ...any) { l.Infof(format, args...) }
