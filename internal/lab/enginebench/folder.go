package enginebench

import (
	"bufio"
	"cmp"
	"encoding/gob"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"
)

// pastFile is in a kept folder only between runs, so a folder that a run left half way is refused.
const pastFile = "past.gob"

// The past is what the world must know to go on with a store in which every task has ended.
type past struct {
	Shape     string
	NowMS     int64
	Stretches uint64
	Position  uint64
	// Voted has the number of each instance's last vote.
	Voted map[streamName]uint64
	// Visits are by their times.
	Visits map[int64][]visit
}

// A visit is a read of a task that has ended. It stands for a resend too, which a door answers in the same way.
type visit struct {
	Tenant, ID string
	// Shown is the hash of its record.
	Shown uint64
}

func openFolder(o Options, subject Subject) (*past, error) {
	shape := fmt.Sprintf("%+v %s", o.Size, subject.Shape)
	p := &past{Voted: map[streamName]uint64{}, Visits: map[int64][]visit{}}
	path := filepath.Join(o.Dir, pastFile)
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		if files, _ := os.ReadDir(o.Dir); len(files) > 0 {
			return nil, fmt.Errorf("%s is not empty, and was not left by a run that finished", o.Dir)
		}
		p.Shape, p.NowMS = shape, time.Date(2027, time.January, 4, 8, 0, 0, 0, time.UTC).UnixMilli()
		return p, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	decoder := gob.NewDecoder(file)
	if err := cmp.Or(decoder.Decode(p), decoder.Decode(subject.Serial)); err != nil {
		return nil, fmt.Errorf("reading %s: %w", path, err)
	}
	if p.Shape != shape {
		return nil, fmt.Errorf("%s was filled for %s, and this run is of %s", o.Dir, p.Shape, shape)
	}
	return p, os.Remove(path)
}

func (p *past) save(dir string, serial Serial) error {
	file, err := os.Create(filepath.Join(dir, pastFile))
	if err != nil {
		return err
	}
	buffer := bufio.NewWriter(file)
	encoder := gob.NewEncoder(buffer)
	return cmp.Or(encoder.Encode(p), encoder.Encode(serial), buffer.Flush(), file.Close())
}
