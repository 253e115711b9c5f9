package durable

import (
	"time"

	"golang.org/x/sys/unix"
)

// CreatedAt returns when that very file was made, which no copy can keep. It is zero if the file system does not say.
func CreatedAt(path string) time.Time {
	var stat unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &stat) != nil || stat.Mask&unix.STATX_BTIME == 0 {
		return time.Time{}
	}
	return time.Unix(stat.Btime.Sec, int64(stat.Btime.Nsec))
}
