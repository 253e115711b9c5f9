package store

import (
	"errors"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A drive reports a bad sector as an error, and so does a file system with checksums report a flipped bit.
// That is damage like any other, and is mended. But the same error may come
// from a loose cable, so no disk is set aside for it.

// badBlockErrors ends with Linux's EUCLEAN.
var badBlockErrors = []error{syscall.EIO, syscall.EBADMSG, syscall.Errno(0x75)}

// isUnreadable reports whether the machine refused to read a part of a file.
func isUnreadable(err error) bool {
	failure, ofFile := errors.AsType[*fs.PathError](err)
	return ofFile && failure.Op == "read" && slices.Contains(badBlockErrors, failure.Err)
}

// isBadBlock reports whether that file is a segment or a table. The others are mended at every start.
func isBadBlock(err error) bool {
	failure, _ := errors.AsType[*fs.PathError](err)
	return isUnreadable(err) && tableOrSegment.MatchString(filepath.Base(failure.Path))
}

// salvaged gives zeros for each page that can't be read. Those fail their checksum, as any damage does.
type salvaged struct{ file io.ReaderAt }

func (s salvaged) ReadAt(into []byte, at int64) (int, error) {
	read, _, err := s.read(into, at)
	return read, err
}

// read also returns the error of a page that it has passed over.
func (s salvaged) read(into []byte, at int64) (read int, bad, err error) {
	const pageBytes = 4 << 10
	if read, err = s.file.ReadAt(into, at); !isUnreadable(err) {
		return read, bad, err
	}
	for err = nil; read < len(into) && err == nil; {
		start := at + int64(read)
		page := into[read:min(len(into), read+pageBytes-int(start%pageBytes))]
		var n int
		if n, err = s.file.ReadAt(page, start); isUnreadable(err) {
			clear(page)
			n, bad, err = len(page), err, nil
		}
		read += n
	}
	return read, bad, err
}

// readSalvaged reads a whole file.
func readSalvaged(fs vfs.FS, path string) (contents []byte, bad, err error) {
	info, err := fs.Stat(path)
	if err != nil {
		return nil, nil, err
	}
	contents = make([]byte, info.Size())
	read, bad, err := salvaged{closedFile{fs, path}}.read(contents, 0)
	return contents[:read], bad, err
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
