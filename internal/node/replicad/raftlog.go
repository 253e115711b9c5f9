package replicad

import (
	"log"
	"log/slog"

	"go.etcd.io/raft/v3"
)

// quietLogger passes on Raft's warnings and errors. Its news of every pre-vote
// would flood the log of a replica that is cut off.
type quietLogger struct{ *raft.DefaultLogger }

func (quietLogger) Info(...any)          {}
func (quietLogger) Infof(string, ...any) {}

func raftLogger() raft.Logger {
	logger := slog.NewLogLogger(slog.Default().Handler(), slog.LevelWarn)
	return quietLogger{&raft.DefaultLogger{Logger: log.New(logger.Writer(), "raft: ", 0)}}
}
