package store

import (
	"bytes"
	"slices"

	"github.com/klauspost/compress/s2"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	"larchfield.example/unidose/internal/core/wire"
)

// encodeCheckpoint compresses it, since the tasks in flight are much alike, and would otherwise fill Pebble's
// memory. They may take tens of megabytes, so it makes no copy of them, and compresses a piece at a time.
func encodeCheckpoint(checkpoint *wire.Checkpoint) ([]byte, error) {
	const pieceBytes = 1 << 20
	head := &wire.Checkpoint{}
	checkpoint.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		head.ProtoReflect().Set(field, value)
		return true
	})
	head.Engine = nil
	engineField := head.ProtoReflect().Descriptor().Fields().ByName("engine").Number()
	opening := protowire.AppendTag(wire.Marshal(head), engineField, protowire.BytesType)
	blocks := [][]byte{s2.Encode(nil, protowire.AppendVarint(opening, uint64(len(checkpoint.Engine))))}
	var scratch []byte
	for piece := range slices.Chunk(checkpoint.Engine, pieceBytes) {
		scratch = s2.Encode(scratch[:cap(scratch)], piece)
		blocks = append(blocks, bytes.Clone(scratch))
	}
	return s2.ConcatBlocks(nil, blocks...)
}
