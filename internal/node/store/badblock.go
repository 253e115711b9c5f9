package store

import (
	"errors"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
)

// A drive reports a bad sector as an error, and so does a file system with checksums report a flipped bit.
// In a segment or a table that is damage like any other, and is mended. But the same error may come
// from a loose cable, so no disk is set aside for it.

// badBlockErrors ends with Linux's EUCLEAN.
var badBlockErrors = []error{syscall.EIO, syscall.EBADMSG, syscall.Errno(0x75)}

// isBadBlock reports whether the machine refused to read a part of a segment or a table.
func isBadBlock(err error) bool {
	failure, ofFile := errors.AsType[*fs.PathError](err)
	if !ofFile || failure.Op != "read" {
		return false
	}
	return slices.Contains(badBlockErrors, failure.Err) && tableOrSegment.MatchString(filepath.Base(failure.Path))
}

// salvaged gives zeros for each page that can't be read. Those fail their checksum, as any damage does.
type salvaged struct{ file io.ReaderAt }

func (s salvaged) ReadAt(into []byte, at int64) (int, error) {
	const pageBytes = 4 << 10
	read, err := s.file.ReadAt(into, at)
	if !isBadBlock(err) {
		return read, err
	}
	for err = nil; read < len(into) && err == nil; {
		start := at + int64(read)
		page := into[read:min(len(into), read+pageBytes-int(start%pageBytes))]
		var n int
		if n, err = s.file.ReadAt(page, start); isBadBlock(err) {
			clear(page)
			n, err = len(page), nil
		}
		read += n
	}
	return read, err
}

// blamesBadBlock goes by the text, since that is all that a note of earlier damage has.
func blamesBadBlock(why error) bool {
	return slices.ContainsFunc(badBlockErrors, func(errno error) bool { return strings.Contains(why.Error(), errno.Error()) })
}

// blameIfBadBlock is blame for an error that is otherwise no sign of damage.
func blameIfBadBlock(err error) error {
	if isBadBlock(err) {
		return blame(err)
	}
	return err
}
