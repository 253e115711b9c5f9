package bench

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/segmentio/encoding/json"
	"golang.org/x/sync/errgroup"

	"larchfield.example/unidose/internal/lab/audit"
	"larchfield.example/unidose/internal/lab/history"
	"larchfield.example/unidose/internal/lab/load"
	"larchfield.example/unidose/internal/setup/config"
)

// partBytes is about how much of the files is audited at a time.
const partBytes = 256 << 20

// audit returns an error unless every promise was kept. A rival has no report.
func (r *run) audit(ctx context.Context) (*audit.Report, error) {
	if r.rival != nil {
		return nil, r.countDuplicates()
	}
	r.logf("auditing")
	report, err := auditFiles(ctx, r.histories, load.ActionLogs(r.deployment), partBytes, audit.Evidence{
		Window: r.deployment.Tasks.Window.Duration, Retention: r.deployment.Tasks.Retention.Duration,
		Total: r.deployment.Ordering == config.OrderingTotal, Stock: stock, SearchLimit: 5 * time.Minute,
	})
	if err == nil && !report.OK() {
		err = fmt.Errorf("the audit is not clean:\n%v", report)
	}
	return &report, err
}

// auditFiles audits a few hospitals at a time, so that a soak's evidence need not
// fit in memory. settings is the evidence without its attempts and actions.
func auditFiles(ctx context.Context, histories []string, logs map[string]string, partBytes int64, settings audit.Evidence) (audit.Report, error) {
	paths := slices.Clone(histories)
	for _, system := range audit.Systems {
		paths = append(paths, logs[system])
	}
	parts, err := countParts(paths, partBytes)
	if err != nil {
		return audit.Report{}, err
	}
	if settings.Total {
		parts = 1
	}
	indexes := make([]index, len(paths))
	var indexing errgroup.Group
	indexing.SetLimit(runtime.GOMAXPROCS(0))
	for i, path := range paths {
		indexing.Go(func() (err error) {
			indexes[i], err = newIndex(path, parts)
			return err
		})
	}
	if err := indexing.Wait(); err != nil {
		return audit.Report{}, err
	}
	var whole audit.Parts
	for part := range parts {
		evidence, err := readEvidence(settings, indexes[:len(histories)], indexes[len(histories):], part)
		if err := errors.Join(err, ctx.Err()); err != nil {
			return audit.Report{}, err
		}
		whole.Add(evidence)
	}
	return whole.Report(), nil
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

func readEvidence(evidence audit.Evidence, histories, logs []index, part int) (_ audit.Evidence, err error) {
	for _, index := range histories {
		attempts, err := readPart[history.Attempt](index, part)
		if err != nil {
			return evidence, err
		}
		evidence.Attempts = append(evidence.Attempts, attempts...)
	}
	evidence.Actions = map[string][]history.Action{}
	for i, system := range audit.Systems {
		if evidence.Actions[system], err = readPart[history.Action](logs[i], part); err != nil {
			break
		}
	}
	return evidence, err
}

// index says where each part's lines are in a file.
type index struct {
	path  string
	parts [][]extent
}

type extent struct{ offset, length int64 }

// newIndex leaves out a torn last line, as history.Read does.
func newIndex(path string, parts int) (index, error) {
	x := index{path, make([][]extent, parts)}
	file, err := os.Open(path)
	if err != nil {
		return x, err
	}
	defer file.Close()
	reader := bufio.NewReaderSize(file, 4<<20)
	for offset := int64(0); ; {
		line, err := reader.ReadSlice('\n')
		if errors.Is(err, io.EOF) {
			return x, nil
		}
		if err != nil {
			return x, fmt.Errorf("%s, byte %d: %w", path, offset, err)
		}
		part := xxhash.Sum64(hospitalOf(line)) % uint64(parts)
		x.parts[part] = append(x.parts[part], extent{offset, int64(len(line))})
		offset += int64(len(line))
	}
}

// hospitalOf relies on how the player and the stand-ins space their JSON. A line
// in the wrong part would leave its order unexplained, and so fail the audit.
func hospitalOf(line []byte) []byte {
	_, rest, _ := bytes.Cut(line, []byte(`"hospital":"`))
	hospital, _, _ := bytes.Cut(rest, []byte(`"`))
	return hospital
}

func readPart[Line history.Attempt | history.Action](x index, part int) ([]Line, error) {
	file, err := os.Open(x.path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	const batch = 4096
	extents := x.parts[part]
	lines := make([]Line, len(extents))
	var reading errgroup.Group
	reading.SetLimit(runtime.GOMAXPROCS(0))
	for first := 0; first < len(extents); first += batch {
		reading.Go(func() error {
			for i := first; i < min(first+batch, len(extents)); i++ {
				text := make([]byte, extents[i].length)
				_, err := file.ReadAt(text, extents[i].offset)
				if err == nil {
					_, err = json.Parse(text, &lines[i], json.ZeroCopy)
				}
				if err != nil {
					return fmt.Errorf("%s, byte %d: %w", x.path, extents[i].offset, err)
				}
			}
			return nil
		})
	}
	return lines, reading.Wait()
}
