package shimd

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/cespare/xxhash/v2"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/node/migrate"
	"larchfield.example/unidose/internal/sys/durable"
)

const checksumBytes = 8

// A journal has the same contents in both of these formats. It keeps the number that it came with, so
// that its shim can go back to the previous build for as long as the replicas can.
const journalFormat, earlierJournalFormat = 11, 7

// A journal is one file, rewritten in the background. No promise rests on it: it
// only saves a person from settling calls whose replies a dead shim had in hand.
type journal struct {
	path, deployment string
	format           uint32
	// latest holds the newest contents that are not yet being written.
	latest chan []*wire.Journal_Cell
	done   chan struct{}
}

func openJournal(dir, deployment string) (*journal, []*wire.Journal_Cell, error) {
	j := &journal{
		path: filepath.Join(dir, "journal"), deployment: deployment, format: journalFormat,
		latest: make(chan []*wire.Journal_Cell, 1), done: make(chan struct{}),
	}
	saved, err := j.read()
	if err != nil {
		return nil, nil, err
	}
	go j.write()
	return j, saved, nil
}

func (j *journal) read() ([]*wire.Journal_Cell, error) {
	contents, err := os.ReadFile(j.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	var saved wire.Journal
	if err != nil || len(contents) < checksumBytes ||
		binary.BigEndian.Uint64(contents) != xxhash.Sum64(contents[checksumBytes:]) || saved.UnmarshalVT(contents[checksumBytes:]) != nil {
		slog.Warn("the journal is damaged, and is left unread", "path", j.path, "error", err)
		return nil, nil
	}
	if j.format = saved.Version; j.format != journalFormat && j.format != earlierJournalFormat {
		return nil, fmt.Errorf("%s is in format %d, but this is format %d: %s", j.path, saved.Version, journalFormat, migrate.OtherFormatAdvice)
	}
	if saved.Deployment != j.deployment {
		return nil, fmt.Errorf("%s is of deployment %s, but this is deployment %s", j.path, saved.Deployment, j.deployment)
	}
	return saved.Cells, nil
}

func (j *journal) replace(cells []*wire.Journal_Cell) {
	select {
	case <-j.latest:
	default:
	}
	j.latest <- cells
}

func (j *journal) write() {
	defer close(j.done)
	for cells := range j.latest {
		encoded := wire.Marshal(&wire.Journal{Version: j.format, Deployment: j.deployment, Cells: cells})
		contents := append(binary.BigEndian.AppendUint64(nil, xxhash.Sum64(encoded)), encoded...)
		// Stopping would lose the very replies that could not be saved.
		if err := durable.Replace(j.path, bytes.NewReader(contents)); err != nil {
			slog.Error("could not write the journal", "error", err)
		}
	}
}

func (j *journal) close() {
	close(j.latest)
	<-j.done
}
