package archive

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"strings"
)

var order = binary.LittleEndian

// A manifest is a head, and then a listing for each segment, oldest first.
type manifestHead struct {
	Secret        Secret
	Expired, Last [kinds]uint64
}

type listing struct {
	Kind  uint8
	First uint64
	Count uint32
	Files extents
}

// extents describes a segment's two files. It has no Index until it is sealed.
type extents struct {
	Items, Index               extent
	SummaryAt, SummaryChecksum uint32
}

func encodeManifest(head manifestHead, listings []listing) ([]byte, error) {
	manifest, err := binary.Append(nil, order, head)
	if err != nil {
		return nil, err
	}
	return binary.Append(manifest, order, listings)
}

func decodeManifest(manifest []byte) (head manifestHead, listings []listing, err error) {
	size, err := binary.Decode(manifest, order, &head)
	if err == nil {
		listings = make([]listing, len(manifest[size:])/binary.Size(listing{}))
		_, err = binary.Decode(manifest[size:], order, listings)
	}
	return head, listings, err
}

const (
	itemsSuffix = ".items"
	indexSuffix = ".index"
)

func fileName(kind Kind, first uint64, suffix string) string {
	return fmt.Sprintf("%s-%016x%s", kind, first, suffix)
}

// IsFile reports whether that is the name of a segment's file.
func IsFile(name string) bool {
	return strings.HasSuffix(name, itemsSuffix) || strings.HasSuffix(name, indexSuffix)
}

// A FileStart is as much of a file as one manifest needs. Those bytes never change, so a copy
// of the archive need only take what an earlier copy lacks.
type FileStart struct {
	Name  string
	Bytes int64
	// Checksum is their CRC-32C.
	Checksum uint32
}

// Write counts more bytes of the file, so that a copy can be held against the original.
func (f *FileStart) Write(more []byte) (int, error) {
	f.Bytes, f.Checksum = f.Bytes+int64(len(more)), crc32.Update(f.Checksum, castagnoli, more)
	return len(more), nil
}

// FilesOf lists what a manifest needs. A nil one needs nothing.
func FilesOf(manifest []byte) (files []FileStart, err error) {
	if manifest == nil {
		return nil, nil
	}
	_, listings, err := decodeManifest(manifest)
	for _, l := range listings {
		for _, file := range []FileStart{l.Items(), l.Index()} {
			if file.Bytes > 0 {
				files = append(files, file)
			}
		}
	}
	return files, err
}
