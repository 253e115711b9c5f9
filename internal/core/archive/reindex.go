package archive

import (
	"errors"
	"fmt"
	"strings"
	"sync"
)

// Replicas' files of items come out the same, but each disk's indexes are keyed by its own Secret.

// A Reindexer lets a disk take another's archive and keep its own secret, and so the indexes that it has. It is safe for concurrent use.
type Reindexer struct {
	secret Secret
	// indexed has the extents of each sealed segment, by its file of items.
	indexed sync.Map
}

// NewReindexer takes the disk's own manifest, or nil.
func NewReindexer(own []byte) (*Reindexer, error) {
	if own == nil {
		return &Reindexer{}, nil
	}
	head, listings, err := decodeManifest(own)
	x := &Reindexer{secret: head.Secret}
	for _, l := range listings {
		if l.Files.Index.Bytes > 0 {
			x.indexed.Store(l.Items(), l.Files)
		}
	}
	return x, err
}

// IsIndex reports whether that is the name of a segment's index.
func IsIndex(name string) bool { return strings.HasSuffix(name, indexSuffix) }

// ItemsOf names the file that an index is of.
func ItemsOf(index string) string { return strings.TrimSuffix(index, indexSuffix) + itemsSuffix }

// Has reports whether those items need no new index.
func (x *Reindexer) Has(items FileStart) bool {
	_, found := x.indexed.Load(items)
	return found
}

// Index writes the index of a full file of items beside it, unless the disk's own manifest has it. It returns what that file then holds.
func (x *Reindexer) Index(folder Folder, items FileStart) (index FileStart, err error) {
	l, err := listingOf(items)
	if err != nil {
		return index, err
	}
	if known, found := x.indexed.Load(items); found {
		l.Files = known.(extents)
		return l.Index(), nil
	}
	from, err := folder.Open(items.Name)
	if err != nil {
		return index, err
	}
	defer from.Close()
	to, err := folder.Create(l.Index().Name)
	if err != nil {
		return index, err
	}
	l.Files, err = Listed{l, x.secret}.writeIndex(to, from)
	if err = errors.Join(err, to.Close()); err == nil {
		x.indexed.Store(items, l.Files)
	}
	return l.Index(), err
}

func listingOf(items FileStart) (l listing, err error) {
	for kind := range kinds {
		if _, err := fmt.Sscanf(items.Name, kind.String()+"-%x", &l.First); err == nil && fileName(kind, l.First, itemsSuffix) == items.Name {
			l.Kind, l.Files.Items = uint8(kind), extent{uint32(items.Bytes), items.Checksum}
			return l, nil
		}
	}
	return l, fmt.Errorf("%q is no file of items", items.Name)
}

// Adopt returns the other's manifest, with this disk's secret and indexes.
func (x *Reindexer) Adopt(others []byte) ([]byte, error) {
	head, listings, err := decodeManifest(others)
	if err != nil {
		return nil, err
	}
	head.Secret = x.secret
	for i, l := range listings {
		if l.Files.Index.Bytes == 0 {
			continue
		}
		known, found := x.indexed.Load(l.Items())
		if !found {
			return nil, fmt.Errorf("%s has no index here", l.Items().Name)
		}
		listings[i].Files = known.(extents)
	}
	return encodeManifest(head, listings)
}
