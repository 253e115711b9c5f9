package load

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"runtime"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/segmentio/encoding/json"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"larchfield.example/unidose/internal/lab/audit"
	"larchfield.example/unidose/internal/lab/history"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/sys/textfile"
)

const (
	// PartBytes is about how much of the files makes one part of an audit. A hospital is never split.
	PartBytes = 64 << 20
	// openBytes bounds the parts that are audited at once. They take about three times that in memory.
	openBytes = 1536 << 20
)

// Audit rules on the evidence that ReadEvidence would load. Files of more than partBytes are
// audited a few hospitals at a time, so that they need not fit in memory. A dose may count for longer by the unmeasured time.
func Audit(ctx context.Context, deployment *config.Deployment, histories []string, named map[string]string, searchLimit, unmeasured time.Duration, partBytes int64, reassigned ...string) (audit.Report, error) {
	settings, logs, err := findEvidence(deployment, named, reassigned)
	if err != nil {
		return audit.Report{}, err
	}
	parts, err := countParts(slices.Concat(histories, slices.Concat(slices.Collect(maps.Values(logs.paths))...)), partBytes)
	if err != nil {
		return audit.Report{}, err
	}
	settings.SearchLimit, settings.Longer = searchLimit, audit.PromisedLonger+unmeasured
	if parts == 1 || settings.Total {
		evidence, err := readWhole(settings, histories, logs)
		if err != nil {
			return audit.Report{}, err
		}
		return audit.Check(evidence), nil
	}
	files, err := indexFiles(histories, logs, parts)
	if err != nil {
		return audit.Report{}, err
	}
	return files.audit(ctx, settings, parts)
}

func countParts(paths []string, partBytes int64) (int, error) {
	var size int64
	for _, path := range paths {
		info, err := os.Stat(path)
		if err != nil {
			return 0, err
		}
		size += info.Size()
	}
	return 1 + int(size/partBytes), nil
}

// indexedFiles is a run's evidence on disk, with each system's logs under its name.
type indexedFiles struct {
	histories []index
	logs      map[string][]index
}

func indexFiles(histories []string, logs actionLogs, parts int) (indexedFiles, error) {
	var indexing errgroup.Group
	indexing.SetLimit(runtime.GOMAXPROCS(0))
	start := func(paths []string) []index {
		indexes := make([]index, len(paths))
		for i, path := range paths {
			indexing.Go(func() (err error) {
				indexes[i], err = newIndex(path, parts)
				indexes[i].instance = logs.instances[path]
				return err
			})
		}
		return indexes
	}
	// Histories first, as in readWhole.
	files := indexedFiles{start(histories), map[string][]index{}}
	if err := indexing.Wait(); err != nil {
		return files, err
	}
	for system, paths := range logs.paths {
		files.logs[system] = start(paths)
	}
	return files, indexing.Wait()
}

func (f indexedFiles) audit(ctx context.Context, settings audit.Evidence, parts int) (audit.Report, error) {
	audited, room := make([]audit.Parts, parts), semaphore.NewWeighted(openBytes)
	auditing, ctx := errgroup.WithContext(ctx)
	auditing.SetLimit(runtime.GOMAXPROCS(0))
	for part := range parts {
		size := min(f.size(part), openBytes)
		if err := room.Acquire(ctx, size); err != nil {
			return audit.Report{}, cmp.Or(auditing.Wait(), err)
		}
		auditing.Go(func() error {
			defer room.Release(size)
			evidence, err := f.read(settings, part)
			if err == nil {
				audited[part].Add(evidence)
			}
			return err
		})
	}
	if err := auditing.Wait(); err != nil {
		return audit.Report{}, err
	}
	var whole audit.Parts
	for part := range audited {
		whole.Absorb(&audited[part])
	}
	return whole.Report(), nil
}

func (f indexedFiles) size(part int) (bytes int64) {
	for _, x := range slices.Concat(f.histories, slices.Concat(slices.Collect(maps.Values(f.logs))...)) {
		for _, line := range x.parts[part] {
			bytes += line.length
		}
	}
	return bytes
}

func (f indexedFiles) read(evidence audit.Evidence, part int) (_ audit.Evidence, err error) {
	evidence.Actions = map[string][]history.Action{}
	for system, logs := range f.logs {
		lines, err := readPart[history.Action](logs, part)
		if err != nil {
			return evidence, err
		}
		evidence.Actions[system] = withoutCopies(lines)
	}
	evidence.Attempts, err = readPart[history.Attempt](f.histories, part)
	return evidence, err
}

// index says where each part's lines are in a file.
type index struct {
	path, instance string
	parts          [][]extent
}

type extent struct{ offset, length int64 }

// newIndex leaves out a torn last line, as history.Read does.
func newIndex(path string, parts int) (index, error) {
	x := index{path: path, parts: make([][]extent, parts)}
	file, err := os.Open(path)
	if err != nil {
		return x, err
	}
	defer file.Close()
	_, err = textfile.JSONLines(file, func(line []byte, offset int64) error {
		hospital := hospitalOf(line)
		if len(hospital) == 0 && !json.Valid(line) {
			return errors.New("it is not JSON")
		}
		part := xxhash.Sum64(hospital) % uint64(parts)
		x.parts[part] = append(x.parts[part], extent{offset, int64(len(line))})
		return nil
	})
	if err != nil {
		return x, fmt.Errorf("%s, %w", path, err)
	}
	return x, nil
}

// hospitalOf takes the first hospital that a line names, without parsing it. A line
// in the wrong part would leave its order unexplained, and so fail the audit.
func hospitalOf(line []byte) []byte {
	_, rest, _ := bytes.Cut(line, []byte(`"hospital":`))
	hospital, _, _ := bytes.Cut(bytes.TrimLeft(rest, ` "`), []byte(`"`))
	return hospital
}

func readPart[Line history.Attempt | history.Action](files []index, part int) ([]Line, error) {
	const batch = 4096
	var count int
	for _, x := range files {
		count += len(x.parts[part])
	}
	lines := make([]Line, count)
	var reading errgroup.Group
	reading.SetLimit(runtime.GOMAXPROCS(0))
	unread := lines
	for _, x := range files {
		for extents := range slices.Chunk(x.parts[part], batch) {
			into := unread[:len(extents)]
			unread = unread[len(extents):]
			reading.Go(func() error {
				err := readLines(x.path, extents, into)
				attribute(into, x.instance)
				return err
			})
		}
	}
	return lines, reading.Wait()
}

// readLines takes lines that follow each other in one read, as a patient's orders often do.
func readLines[Line any](path string, extents []extent, into []Line) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	var text []byte
	for i, line := range extents {
		if len(text) == 0 {
			end := line.offset
			for j := i; j < len(extents) && extents[j].offset == end; j++ {
				end += extents[j].length
			}
			text = make([]byte, end-line.offset)
			_, err = file.ReadAt(text, line.offset)
		}
		var rest []byte
		if err == nil {
			rest, err = json.Parse(text[:line.length], &into[i], json.ZeroCopy)
		}
		if err == nil && len(rest) > 0 {
			err = errors.New("text after the JSON value")
		}
		if err != nil {
			return fmt.Errorf("%s, byte %d: %w", path, line.offset, err)
		}
		text = text[line.length:]
	}
	return nil
}
