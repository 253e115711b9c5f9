package recovery

import (
	"io"
	"math"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"larchfield.example/unidose/internal/core/outside"
	"larchfield.example/unidose/internal/ops/actionlog"
)

// An outline has 24 bytes of each line of one instance's log. They show which few lines a replay must
// look at, once it knows what the cell remembers. So the rest are read only once.
type outline struct {
	parts []*outlinePart
	// tenants are in the order of their first lines, and numbers has their places there.
	tenants []string
	numbers map[string]int
}

// An outlinePart is a run of one file's lines.
type outlinePart struct {
	file  io.ReaderAt
	start int64
	lines []outlined
}

const (
	partLines   = 1 << 11
	partsAtOnce = 64
	// manyTenants stands for every tenant that came too late for a number.
	manyTenants = math.MaxUint16
)

// outlined is one line.
type outlined struct {
	// call is the hash of its id, and task a part of HashOfTask.
	call uint64
	task uint32
	// offset is from the start of its part.
	offset, length uint32
	tenant         uint16
	marks          marks
}

type marks uint8

const (
	// usual: it was performed, and one of the deployment's cells can have given its id.
	usual marks = 1 << iota
	// harmless: its call changes nothing.
	harmless
	// counted: its reply was followed in its lane. The count skips just before it if afterSkip, and it is the first there if opensLane.
	counted
	afterSkip
	opensLane
)

func (m marks) has(mark marks) bool { return m&mark != 0 }

// add returns the line as it is kept. Its place never changes.
func (o *outline) add(line outlined, tenant string, file io.ReaderAt, at actionlog.Extent) *outlined {
	number, known := o.numbers[tenant]
	if !known {
		number, o.tenants = len(o.tenants), append(o.tenants, strings.Clone(tenant))
		o.numbers[o.tenants[number]] = number
	}
	if last := len(o.parts) - 1; last < 0 || !o.parts[last].canTake(file, at) {
		o.parts = append(o.parts, &outlinePart{file, at.Offset, make([]outlined, 0, min(partLines, 32*(len(o.parts)+1)))})
	}
	part := o.parts[len(o.parts)-1]
	line.offset, line.length, line.tenant = uint32(at.Offset-part.start), uint32(at.Length), uint16(min(number, manyTenants))
	part.lines = append(part.lines, line)
	return &part.lines[len(part.lines)-1]
}

func (p *outlinePart) canTake(file io.ReaderAt, at actionlog.Extent) bool {
	return p.file == file && len(p.lines) < cap(p.lines) && uint64(at.Offset-p.start) <= math.MaxUint32
}

// A pickedLine has been read again.
type pickedLine struct {
	outside.Action
	marks marks
	file  io.ReaderAt
	at    actionlog.Extent
}

// pick shows visit, in the log's order, the lines that are chosen. Parts are gone through side by side, each with a chooser of its own.
func (o *outline) pick(chooser func() func(*outlined) bool, visit func(*pickedLine)) error {
	if o == nil { // The application no longer calls its system.
		return nil
	}
	for parts := range slices.Chunk(o.parts, partsAtOnce) {
		var reading errgroup.Group
		picked := make([][]pickedLine, len(parts))
		for i, part := range parts {
			reading.Go(func() (err error) {
				picked[i], err = part.pick(chooser())
				return err
			})
		}
		if err := reading.Wait(); err != nil {
			return err
		}
		for _, lines := range picked {
			for i := range lines {
				visit(&lines[i])
			}
		}
	}
	return nil
}

func (p *outlinePart) pick(choose func(*outlined) bool) (picked []pickedLine, err error) {
	for i := range p.lines {
		line := &p.lines[i]
		if !choose(line) {
			continue
		}
		at := actionlog.Extent{Offset: p.start + int64(line.offset), Length: int32(line.length)}
		action, err := actionlog.ReadAgain(p.file, at, func(call string) bool { return xxhash.Sum64String(call) == line.call })
		if err != nil {
			return nil, err
		}
		picked = append(picked, pickedLine{action, line.marks, p.file, at})
	}
	return picked, nil
}
