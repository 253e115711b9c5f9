package migrate

import (
	"cmp"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protowire"

	"larchfield.example/unidose/internal/core/archive"
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/importer"
)

// fillArchive moves the records and the histories into the archive. Only the application's rules know a record's
// subject and date, so this part alone uses the engine. When a later format changes what importer.Importer
// makes, that must move here as it is.
func fillArchive(d *disk) error {
	const lastSlot, expiredSlot, stateTrail, recordMarks = 5, 6, 90, 4
	const ids, superseded, parts, tags, marks = "i", "x", "g", "h", "Tr"
	d.state.remove(lastSlot, expiredSlot)
	d.state.child(stateTrail).remove(recordMarks)
	saved, err := d.state.encode()
	if err != nil {
		return nil // Convert reports it.
	}
	table := &stickyTable{table: d.table}
	im, err := importer.New(d.cell, engine.PlannerOf(d.rules), saved, table)
	if err != nil {
		return err
	}
	if err := importRecords(im, d.table); err != nil {
		return err
	}
	if err := importHistories(im, d); err != nil {
		return err
	}
	err = im.IndexParked(func(tenant, id, key string) bool { return string(table.Get(ids+tenant+"/"+id)) == key })
	d.table.Drop(ids, superseded, parts, tags, marks)
	d.state = decode(im.Saved())
	return cmp.Or(table.err, err)
}

// A stickyTable keeps its first error for later.
type stickyTable struct {
	table Table
	err   error
}

func (t *stickyTable) Get(key string) []byte {
	value, err := t.table.Get(key)
	t.err = cmp.Or(t.err, err)
	return value
}

func (t *stickyTable) Set(key string, value []byte) { t.err = cmp.Or(t.err, t.table.Set(key, value)) }

type oldRecord struct {
	slot    uint64
	encoded []byte
	importer.Imported
}

// To plan a record takes longer than all else, so several goroutines each take a share.
const planners, recordsEach = 4, 1024

func importRecords(im *importer.Importer, table Table) error {
	var gathered []oldRecord
	flush := func() error {
		if err := plan(im, gathered); err != nil {
			return err
		}
		for _, record := range gathered {
			im.Filed(record.Imported)
			if err := table.Append(archive.Records, record.Item); err != nil {
				return err
			}
		}
		gathered = gathered[:0]
		return nil
	}
	if err := table.ScanRecords(func(slot uint64, encoded []byte) error {
		if gathered = append(gathered, oldRecord{slot: slot, encoded: encoded}); len(gathered) < planners*recordsEach {
			return nil
		}
		return flush()
	}); err != nil {
		return err
	}
	return flush()
}

func plan(im *importer.Importer, records []oldRecord) error {
	var group errgroup.Group
	for share := range slices.Chunk(records, recordsEach) {
		group.Go(func() (err error) {
			for i := 0; i < len(share) && err == nil; i++ {
				share[i].Imported, err = im.Record(share[i].slot, share[i].encoded)
			}
			return err
		})
	}
	return group.Wait()
}

func importHistories(im *importer.Importer, d *disk) error {
	return d.scanHistories(d.table, func(key string, part []byte) error {
		items, err := im.Entries(key[len("h"):], part)
		for _, item := range items {
			err = cmp.Or(err, d.table.Append(archive.Entries, item))
		}
		return err
	})
}

// scanParts visits each tag's part of each history, under the history's own key.
func scanParts(table Table, visit func(key string, part []byte) error) error {
	return table.Scan("g", func(key string, part []byte) error {
		history, size := protowire.ConsumeString([]byte(key[len("g"):]))
		if size < 0 || history == "" {
			return errors.New("the key of a history's part can't be decoded")
		}
		return visit(history, part)
	})
}
