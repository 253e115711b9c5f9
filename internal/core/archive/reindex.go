package archive

import (
	"errors"
	"fmt"
	"maps"
	"strconv"
	"strings"
)

// Replicas' files of items come out the same, but each disk's indexes are keyed by its own Secret.

// A Reindexer lets a disk take another's archive and keep its own secret, and so the indexes that it has. It never changes.
type Reindexer struct {
	secret Secret
	// sealed has the extents of each of the disk's sealed segments, by its file of items.
	sealed map[FileStart]extents
}

// NewReindexer takes the disk's own manifest, or nil.
func NewReindexer(own []byte) (*Reindexer, error) {
	x := &Reindexer{sealed: map[FileStart]extents{}}
	if own == nil {
		return x, nil
	}
	head, listings, err := decodeManifest(own)
	x.secret = head.Secret
	for _, l := range listings {
		if l.Files.Index.Bytes > 0 {
			x.sealed[l.Items()] = l.Files
		}
	}
	return x, err
}

// IsIndex reports whether that is the name of a segment's index.
func IsIndex(name string) bool { return strings.HasSuffix(name, indexSuffix) }

// ItemsOf names the file that an index is of.
func ItemsOf(index string) string { return strings.TrimSuffix(index, indexSuffix) + itemsSuffix }

// Has reports whether the disk has an index of those items.
func (x *Reindexer) Has(items FileStart) bool {
	_, found := x.sealed[items]
	return found
}

// Index writes the index of a full file of items beside it.
func (x *Reindexer) Index(folder Folder, items FileStart) (l Listed, err error) {
	if l.listing, err = listingOf(items); err != nil {
		return l, err
	}
	from, err := folder.Open(items.Name)
	if err != nil {
		return l, err
	}
	defer from.Close()
	to, err := folder.Create(l.Index().Name)
	if err != nil {
		return l, err
	}
	l.secret = x.secret
	l.Files, err = l.writeIndex(to, from)
	return l, errors.Join(err, to.Close())
}

func listingOf(items FileStart) (listing, error) {
	_, digits, _ := strings.Cut(strings.TrimSuffix(items.Name, itemsSuffix), "-")
	first, _ := strconv.ParseUint(digits, 16, 64) // The name is made again, and compared.
	for kind := range kinds {
		if fileName(kind, first, itemsSuffix) == items.Name {
			return listing{Kind: uint8(kind), First: first, Files: extents{Items: extent{uint32(items.Bytes), items.Checksum}}}, nil
		}
	}
	return listing{}, fmt.Errorf("%q is no file of items", items.Name)
}

// Adopt returns the other's manifest with this disk's secret, and the indexes that it had or has made.
func (x *Reindexer) Adopt(others []byte, made []*Listed) ([]byte, error) {
	head, listings, err := decodeManifest(others)
	if err != nil {
		return nil, err
	}
	head.Secret = x.secret
	sealed := maps.Clone(x.sealed)
	for _, l := range made {
		sealed[l.Items()] = l.Files
	}
	for i, l := range listings {
		if own, found := sealed[l.Items()]; l.Files.Index.Bytes > 0 {
			if listings[i].Files = own; !found {
				return nil, fmt.Errorf("%s has no index here", l.Items().Name)
			}
		}
	}
	return encodeManifest(head, listings)
}
