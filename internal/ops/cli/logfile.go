package cli

import (
	"io/fs"
	"time"

	"golang.org/x/sys/unix"

	"larchfield.example/unidose/internal/ops/operator"
	"larchfield.example/unidose/internal/sys/durable"
)

// A fileStamp differs after any write to a file or replacement of it, even one that keeps its bytes and its date.
type fileStamp struct {
	inode   uint64
	size    int64
	changed unix.Timespec
}

// stampOf returns the zero value for a file that is not there.
func stampOf(path string) fileStamp {
	var stat unix.Stat_t
	if unix.Stat(path, &stat) != nil {
		return fileStamp{}
	}
	return fileStamp{stat.Ino, stat.Size, stat.Ctim}
}

func historyOf(path string, info fs.FileInfo) operator.FileHistory {
	stamp := stampOf(path)
	return operator.FileHistory{Open: isBeingWritten(path), Created: durable.CreatedAt(path), Written: info.ModTime(), Changed: time.Unix(stamp.changed.Unix())}
}
