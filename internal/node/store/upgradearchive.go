package store

import (
	"golang.org/x/sync/errgroup"

	"larchfield.example/unidose/internal/core/archive"
)

// A loader fills a new archive. It writes one batch while its caller makes the next.
type loader struct {
	writer *archive.Writer
	logs   map[archive.Kind]*archive.Log
	// bytes is roughly the size of what has not been given to the writer.
	bytes    int
	writing  errgroup.Group
	manifest []byte
}

func newLoader(writer *archive.Writer) *loader {
	return &loader{writer: writer, logs: map[archive.Kind]*archive.Log{
		archive.Records: archive.NewLog(writer.Version(), archive.Records, func(uint64) {}),
		archive.Entries: archive.NewLog(writer.Version(), archive.Entries, func(uint64) {}),
	}}
}

// Append implements migrate.Table.
func (l *loader) Append(kind archive.Kind, item archive.Item) error {
	l.logs[kind].Append(item)
	if l.bytes += len(item.Group) + len(item.Value); l.bytes < upgradeBatchBytes {
		return nil
	}
	return l.beginWrite()
}

func (l *loader) beginWrite() error {
	if err := l.writing.Wait(); err != nil {
		return err
	}
	var batches []*archive.Batch
	for _, log := range l.logs {
		log.Stored(l.writer.Version())
		if batch := log.Save(); batch != nil {
			batches = append(batches, batch)
		}
	}
	l.bytes = 0
	l.writing.Go(func() (err error) {
		l.manifest, err = l.writer.Write(batches)
		return err
	})
	return nil
}

// finish must be called, even after an error.
func (l *loader) finish() (manifest []byte, err error) {
	if err = l.beginWrite(); err == nil {
		err = l.writing.Wait()
	}
	return l.manifest, err
}
