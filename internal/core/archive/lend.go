package archive

import (
	"bufio"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
)

// An earlier build could end a segment at other slots than its peers did. But their frames are the same.

// Lend returns the frames that a peer's file of items would have, and those that follow. It is given a
// folder's files by name, and needs no manifest. If it can't find where that file begins, it returns none.
func Lend(name string, files map[string]*io.SectionReader) io.ReaderAt {
	kind, wanted, isItems := parseItemsName(name)
	var lent joined
	for _, own := range slices.Backward(slices.Sorted(maps.Keys(files))) {
		ownKind, first, isOwnItems := parseItemsName(own)
		switch {
		case !isItems, !isOwnItems, ownKind != kind:
		case first > wanted:
			lent = slices.Insert(lent, 0, files[own])
		default:
			rest, err := kind.skipItems(files[own], wanted-first)
			if err != nil {
				return joined{}
			}
			return slices.Insert(lent, 0, rest)
		}
	}
	return joined{}
}

func parseItemsName(name string) (_ Kind, first uint64, ok bool) {
	for kind := range kinds {
		if rest, isKind := strings.CutPrefix(name, kind.String()+"-"); isKind {
			first, _ = strconv.ParseUint(strings.TrimSuffix(rest, itemsSuffix), 16, 64) // If it fails, the names differ.
			return kind, first, name == fileName(kind, first, itemsSuffix)
		}
	}
	return 0, 0, false
}

// skipItems returns what follows the frames that have a file's first so many.
func (k Kind) skipItems(file *io.SectionReader, count uint64) (_ *io.SectionReader, err error) {
	from, left := bufio.NewReaderSize(file, writeBytes), file.Size()
	var frame, block []byte
	for skipped := uint64(0); skipped < count; left -= int64(len(frame)) {
		if frame, block, err = k.readBlock(from, uint32(left), frame, block); err != nil {
			return nil, err
		}
		for rest := block; len(rest) > 0; skipped++ {
			_, rest = cut(rest)
		}
	}
	return io.NewSectionReader(file, file.Size()-left, left), nil
}

// joined is its parts, end to end.
type joined []*io.SectionReader

func (j joined) ReadAt(into []byte, at int64) (read int, err error) {
	for _, part := range j {
		n, err := part.ReadAt(into[read:], at)
		if read += n; read == len(into) {
			return read, nil
		} else if err != io.EOF {
			return read, err
		}
		at = max(0, at-part.Size())
	}
	return read, io.EOF
}
