package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2"
	"github.com/klauspost/compress/s2"
	"google.golang.org/protobuf/encoding/protowire"

	"larchfield.example/unidose/internal/core/replica"
)

// Formats 7 and 11 keep their records in blocks, each record after its length. Pebble has a catalog that begins
// with the slots in use, and a key for each block. Its value is a zero and then the newest block
// itself, or a one and then the address of a compressed block in a file.
const (
	oldCatalogKey    = "\x00catalog"
	oldBlockPrefix   = "\x00block"
	oldBlockSlots    = 16
	oldSegmentSuffix = ".records"
)

// oldRecords reads such records, in order.
type oldRecords struct {
	state *pebble.DB
	dir   string
	slots struct{ Expired, Last uint64 }
	// contents is that of the file that was read last.
	file     string
	contents []byte
}

func openOldRecords(state *pebble.DB, dir string) (*oldRecords, error) {
	r := &oldRecords{state: state, dir: dir}
	catalog, err := get(state, []byte(oldCatalogKey))
	if catalog != nil {
		_, err = binary.Decode(catalog, binary.BigEndian, &r.slots)
	}
	return r, err
}

func (r *oldRecords) scan(visit func(slot uint64, record []byte) error) error {
	for slot := r.slots.Expired + 1; slot <= r.slots.Last; {
		number := (slot - 1) / oldBlockSlots
		records, err := r.readBlock(number, min(oldBlockSlots, r.slots.Last-number*oldBlockSlots))
		if err != nil {
			return blame(fmt.Errorf("reading block %d of the records: %w", number, err))
		}
		for _, record := range records[(slot-1)%oldBlockSlots:] {
			if err := visit(slot, record); err != nil {
				return err
			}
			slot++
		}
	}
	return nil
}

func (r *oldRecords) readBlock(number, count uint64) ([][]byte, error) {
	value, err := get(r.state, binary.BigEndian.AppendUint64([]byte(oldBlockPrefix), number))
	if err != nil {
		return nil, err
	}
	if len(value) == 0 {
		return nil, errors.New("it is missing")
	}
	block := value[1:]
	if value[0] != 0 {
		if block, err = r.fetch(value[1:]); err != nil {
			return nil, err
		}
	}
	records := make([][]byte, count)
	for i := range records {
		record, size := protowire.ConsumeBytes(block)
		if size < 0 {
			return nil, fmt.Errorf("%w: %w", replica.ErrUndecodable, protowire.ParseError(size))
		}
		records[i], block = record, block[size:]
	}
	return records, nil
}

func (r *oldRecords) fetch(address []byte) (block []byte, err error) {
	var at struct {
		Segment, Offset uint64
		Size, Checksum  uint32
	}
	if _, err := binary.Decode(address, binary.BigEndian, &at); err != nil {
		return nil, err
	}
	if file := fmt.Sprintf("%016x%s", at.Segment, oldSegmentSuffix); file != r.file {
		if r.contents, err = os.ReadFile(filepath.Join(r.dir, file)); err != nil {
			return nil, err
		}
		r.file = file
	}
	end := at.Offset + uint64(at.Size)
	if end > uint64(len(r.contents)) || crc32.Checksum(r.contents[at.Offset:end], castagnoli) != at.Checksum {
		return nil, fmt.Errorf("%s is not as it was written", r.file)
	}
	return s2.Decode(nil, r.contents[at.Offset:end])
}
