package archive

import (
	"fmt"
	"hash/crc32"
	"slices"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// pieces divides the start of a file, end to end. It has their checksums too, so no other bytes can
// pass for a piece: not even a sound one from another copy of the file.
type pieces struct{ ends, checksums []uint32 }

func (p *pieces) startOf(number int) uint32 {
	if number == 0 {
		return 0
	}
	return p.ends[number-1]
}

func (p *pieces) add(piece []byte) {
	p.ends = append(p.ends, p.startOf(len(p.ends))+uint32(len(piece)))
	p.checksums = append(p.checksums, crc32.Checksum(piece, castagnoli))
}

func (p *pieces) read(file File, number int, into []byte) ([]byte, error) {
	return readChecked(file, p.startOf(number), p.ends[number], p.checksums[number], into)
}

func readChecked(file File, start, end, checksum uint32, into []byte) ([]byte, error) {
	into = slices.Grow(into[:0], int(end-start))[:end-start]
	if _, err := file.ReadAt(into, int64(start)); err != nil {
		return nil, err
	}
	if crc32.Checksum(into, castagnoli) != checksum {
		return nil, fmt.Errorf("the checksum of bytes %d to %d is wrong", start, end)
	}
	return into, nil
}

// An extent is the start of a file. Whatever follows it belongs to no checkpoint, and will be written over.
type extent struct{ Bytes, Checksum uint32 }

func (e *extent) add(more []byte) {
	e.Bytes, e.Checksum = e.Bytes+uint32(len(more)), crc32.Update(e.Checksum, castagnoli, more)
}

// writeBytes is how much is gathered for one write.
const writeBytes = 256 << 10

// write lengthens the extent in its file.
func (e *extent) write(file File, more []byte) error {
	_, err := file.WriteAt(more, int64(e.Bytes))
	e.add(more)
	return err
}
