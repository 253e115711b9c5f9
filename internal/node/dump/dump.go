// Package dump is a cell's state in a form that no one disk has a part in: the stored keys, the
// archive's items by their slots, and the checkpoint. Replicas agree on those, though not on their
// files, so a backup can go on from any replica where it left off with another.
//
// A dump is cut into pieces. Backups store them as they are, so their encoding must stay readable.
package dump

import (
	"crypto/sha256"
	"errors"

	"google.golang.org/protobuf/encoding/protowire"

	"larchfield.example/unidose/internal/core/archive"
)

// A Kind says what a piece holds.
type Kind string

const (
	// Checkpoint is an encoded wire.Checkpoint.
	Checkpoint Kind = "checkpoint"
	// Table is rows, in the order of their keys.
	Table Kind = "table"
	// Records and Entries are the items of consecutive slots.
	Records Kind = "records"
	Entries Kind = "entries"
)

// Logs has the kinds that are the archive's.
var Logs = map[Kind]archive.Kind{Records: archive.Records, Entries: archive.Entries}

// Slots are those after one, through another.
type Slots struct {
	After   uint64 `json:"after"`
	Through uint64 `json:"through"`
}

// A Point is a place in a cell's history, as in a wire.Point.
type Point struct {
	Stretch uint64 `json:"stretch,string"`
	Index   uint64 `json:"index"`
	Hash    uint32 `json:"hash"`
}

// A Request says what a backup has already.
type Request struct {
	// Points are those of earlier dumps, the newest first.
	Points []Point `json:"points"`
	// Slots are in order. They are the newest dump's, and count only if that is of this history.
	Slots map[Kind][]Slots `json:"slots"`
	// Tables has the sums of pieces of the table.
	Tables [][]byte `json:"tables"`
}

// A Head describes a dump.
type Head struct {
	Deployment string `json:"deployment"`
	Cell       string `json:"cell"`
	Replica    string `json:"replica"`
	// Format is that of the disk.
	Format      int    `json:"format"`
	Point       Point  `json:"point"`
	Position    uint64 `json:"position"`
	Incarnation uint64 `json:"incarnation,string"`
	// AtMS is the cell's time.
	AtMS        int64          `json:"at_ms"`
	RetentionMS int64          `json:"retention_ms"`
	Logs        map[Kind]Slots `json:"logs"`
	// Includes says, for each of the request's points, whether it is of this history.
	Includes []bool `json:"-"`
}

// A Piece has no Data if the request had its Sum.
type Piece struct {
	Kind  Kind
	Slots Slots
	Sum   []byte
	Data  []byte
}

// SumOf returns the Sum of a piece with that data.
func SumOf(data []byte) []byte { return new(sha256.Sum256(data))[:] }

// Lacking returns the runs of a log's slots that the request does not have.
func (r Request) Lacking(head Head, kind Kind) (runs []Slots) {
	rest := head.Logs[kind]
	if len(head.Includes) > 0 && head.Includes[0] {
		for _, held := range r.Slots[kind] {
			if end := min(held.After, rest.Through); end > rest.After {
				runs, rest.After = append(runs, Slots{rest.After, end}), end
			}
			rest.After = max(rest.After, held.Through)
		}
	}
	if rest.Through > rest.After {
		runs = append(runs, rest)
	}
	return runs
}

// AppendRow adds a key and its value to a piece.
func AppendRow(data, key, value []byte) []byte {
	return protowire.AppendBytes(protowire.AppendBytes(data, key), value)
}

// EachRow shows visit a piece's rows, which point into it.
func EachRow(data []byte, visit func(key, value []byte) error) error {
	in := fields{rest: data}
	for len(in.rest) > 0 && in.err == nil {
		if key, value := in.bytes(), in.bytes(); in.err == nil {
			in.err = visit(key, value)
		}
	}
	return in.err
}

func appendItem(data []byte, item archive.Item) []byte {
	data = protowire.AppendVarint(protowire.AppendVarint(data, uint64(item.Class)), item.Rank)
	for _, text := range [...]string{item.Group, item.Name, item.Subject} {
		data = protowire.AppendString(data, text)
	}
	return protowire.AppendBytes(data, item.Value)
}

// EachItem shows visit a piece's items, without their slots. Their values point into it.
func EachItem(data []byte, visit func(archive.Item) error) error {
	in := fields{rest: data}
	for len(in.rest) > 0 && in.err == nil {
		item := archive.Item{
			Class: uint8(in.number()), Rank: in.number(),
			Group: string(in.bytes()), Name: string(in.bytes()), Subject: string(in.bytes()), Value: in.bytes(),
		}
		if in.err == nil {
			in.err = visit(item)
		}
	}
	return in.err
}

type fields struct {
	rest []byte
	err  error
}

func (f *fields) number() uint64 {
	number, size := protowire.ConsumeVarint(f.rest)
	f.pass(size)
	return number
}

func (f *fields) bytes() []byte {
	bytes, size := protowire.ConsumeBytes(f.rest)
	f.pass(size)
	return bytes
}

func (f *fields) pass(size int) {
	if size < 0 {
		f.err, size = errors.New("a piece is cut short"), len(f.rest)
	}
	f.rest = f.rest[size:]
}
