// Package archive stores what only ever grows at one end and expires at the other: the records of
// tasks, and the entries of histories. To add an item reads nothing, and so does its expiry.
//
// The engine appends to a Log. Each checkpoint takes a Batch from that, and a Writer adds the batch to
// the newest segment, a file of blocks. Batches and that segment are indexed in memory. A
// full segment is sealed: its index becomes a second file, and little but a filter of its names stays
// in memory. A manifest lists the files, and is committed with the checkpoint.
//
// Replicas agree on items and slots. Hashes, blocks and segments are each disk's own, and never show.
// The reasons are in journal/archive.md.
package archive

import (
	"cmp"
	"encoding/binary"
	"unsafe"

	"google.golang.org/protobuf/encoding/protowire"
)

// A Kind names one of the logs.
type Kind int

// These are the logs.
const (
	Records Kind = iota
	Entries
	kinds
)

func (k Kind) String() string { return [kinds]string{"records", "entries"}[k] }

// compressed is false for entries, since each task may read several, and each from another block.
func (k Kind) compressed() bool { return k == Records }

// An Item is found by its slot, by its group, or by its name or its subject within that group.
// One that a Reader returns may be kept, and must not be changed.
type Item struct {
	// Slot counts a log's items from 1.
	Slot uint64
	// An empty Subject is none.
	Group, Name, Subject string
	// Rank and Class let a Query sort and choose items without reading them. Class is under 64.
	Rank  uint64
	Class uint8
	Value []byte
}

// A Place is where an item comes in a list.
type Place struct{ Rank, Slot uint64 }

// Place returns the item's.
func (i Item) Place() Place { return Place{i.Rank, i.Slot} }

// Compare sorts places by rank, and then by slot.
func (p Place) Compare(other Place) int {
	if p.Rank != other.Rank {
		return cmp.Compare(p.Rank, other.Rank)
	}
	return cmp.Compare(p.Slot, other.Slot)
}

// blockItems is the most items that share a checksum. To read one is to read them all.
const blockItems = 16

// size leaves out the length that comes before the item in a block.
func (i *Item) size() int {
	return 1 + protowire.SizeVarint(i.Rank) + len(i.Value) +
		protowire.SizeBytes(len(i.Group)) + protowire.SizeBytes(len(i.Name)) + protowire.SizeBytes(len(i.Subject))
}

func (i *Item) appendTo(block []byte) []byte {
	block = append(binary.AppendUvarint(block, uint64(i.size())), i.Class)
	block = binary.AppendUvarint(block, i.Rank)
	block = protowire.AppendString(block, i.Group)
	block = protowire.AppendString(block, i.Name)
	block = protowire.AppendString(block, i.Subject)
	return append(block, i.Value...)
}

// cut splits off a length and that many bytes. It is for bytes that have passed their checksum.
func cut(from []byte) (first, rest []byte) {
	length, start := binary.Uvarint(from)
	end := start + int(length)
	return from[start:end:end], from[end:]
}

// itemIn returns a block's nth item, still encoded.
func itemIn(block []byte, n int) (encoded []byte) {
	for range n + 1 {
		encoded, block = cut(block)
	}
	return encoded
}

// decodeItem returns an item that points into those bytes.
func decodeItem(slot uint64, encoded []byte) Item {
	rank, size := binary.Uvarint(encoded[1:])
	group, rest := cut(encoded[1+size:])
	name, rest := cut(rest)
	subject, value := cut(rest)
	return Item{Slot: slot, Group: textOf(group), Name: textOf(name), Subject: textOf(subject), Rank: rank, Class: encoded[0], Value: value}
}

func textOf(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) }

func bytesOf(s string) []byte { return unsafe.Slice(unsafe.StringData(s), len(s)) }
