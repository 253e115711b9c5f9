package operator

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/node/trail"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/sys/durable"
	"larchfield.example/unidose/once/onceclient"
)

// Remains are a retired cell's export, trail and acts, which no move carries. They are files of JSON lines in the
// deployment's folder. They are saved after the cell's last tenant has left, so that no task can end there later, and
// before the cell leaves the configuration, so that there is no time at which a command can read neither.
type Remains struct {
	Deployment *config.Deployment
	Cell       string
}

// SavedRemains returns those of each retired cell that has any.
func SavedRemains(d *config.Deployment) (all []Remains) {
	for _, retired := range d.Retired {
		if retired.Saved {
			all = append(all, Remains{d, retired.Name})
		}
	}
	return all
}

// Dir is their folder.
func (r Remains) Dir() string { return filepath.Join(r.Deployment.Dir, "retired", r.Cell) }

// The files of a cell's remains. slotsFile has one line, which is an export's page with no records.
const exportFile, slotsFile, trailFile, actsFile = "export.jsonl", "slots.json", "trail.jsonl", "acts.jsonl"

// CheckAccess fails if the token may not read the export. It is for before any tenant is moved.
func (r Remains) CheckAccess(ctx context.Context, replicas *onceclient.Client, patience time.Duration) error {
	cell, err := r.Deployment.Cell(r.Cell)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if _, err := replicas.Export(ctx, cell.Replicas[0].URL(), 0); err != nil {
		return fmt.Errorf("the export of cell %s must be saved, which takes the role reading beside admin: %w", r.Cell, err)
	}
	return nil
}

// Save reads them from the cell, and returns once they are on the disk.
func (r Remains) Save(ctx context.Context, replicas *onceclient.Client, patience time.Duration) error {
	cell, err := r.Deployment.Cell(r.Cell)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(r.Dir(), 0o700); err != nil {
		return err
	}
	var slots onceclient.Export
	saveExport := func(to io.Writer) (err error) {
		slots.Last, err = Export(to, 0, func(after uint64) (onceclient.Export, error) {
			ctx, cancel := context.WithTimeout(ctx, patience)
			defer cancel()
			page, err := replicas.Export(ctx, cell.Replicas[0].URL(), after)
			if after == 0 {
				slots.Expired = page.Expired
			}
			return page, err
		})
		return err
	}
	saveActs := func(to io.Writer) error {
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		acts, err := Acts(ctx, replicas, cell)
		for _, act := range acts {
			err = errors.Join(err, json.NewEncoder(to).Encode(json.RawMessage(protojson.Format(act))))
		}
		return err
	}
	saveTrail := func(to io.Writer) error {
		return trailReader{app: r.Deployment.App, replicas: replicas, patience: patience}.eachPage(ctx, *cell, nil, func(entries []trail.Entry) error {
			for _, entry := range entries {
				line, err := r.Deployment.App.Marshal(entry)
				if err == nil {
					_, err = to.Write(append(line, '\n'))
				}
				if err != nil {
					return err
				}
			}
			return nil
		})
	}
	if err := r.write(exportFile, saveExport); err != nil {
		return err
	}
	return errors.Join(r.write(slotsFile, func(to io.Writer) error { return json.NewEncoder(to).Encode(slots) }), r.write(actsFile, saveActs), r.write(trailFile, saveTrail),
		durable.SyncFolder(filepath.Dir(r.Dir())), durable.SyncFolder(r.Deployment.Dir))
}

func (r Remains) write(name string, fill func(io.Writer) error) error {
	from, to := io.Pipe()
	defer from.Close()
	go func() {
		buffered := bufio.NewWriter(to)
		to.CloseWithError(errors.Join(fill(buffered), buffered.Flush()))
	}()
	if err := durable.Replace(filepath.Join(r.Dir(), name), from); err != nil {
		return fmt.Errorf("saving %s of cell %s: %w", name, r.Cell, err)
	}
	return nil
}

func (r Remains) eachLine(name string, take func(line []byte) error) error {
	file, err := os.Open(filepath.Join(r.Dir(), name))
	if err != nil {
		return fmt.Errorf("what was saved of retired cell %s is missing: %w. Copy that folder from where the cell was retired, or if it is lost, remove the cell's `saved` from %s",
			r.Cell, err, r.Deployment.App.Say("{name}.toml"))
	}
	defer file.Close()
	for lines := bufio.NewReader(file); ; {
		line, err := lines.ReadBytes('\n')
		if err == io.EOF && len(line) == 0 {
			return nil
		}
		if err == nil {
			err = take(line)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", file.Name(), err)
		}
	}
}

// Export is as the function Export.
func (r Remains) Export(to io.Writer, after uint64) (through uint64, err error) {
	var slots onceclient.Export
	if err := r.eachLine(slotsFile, func(line []byte) error { return json.Unmarshal(line, &slots) }); err != nil {
		return after, err
	}
	if after > slots.Last {
		return after, fmt.Errorf("slot %d is past the last of retired cell %s", after, r.Cell)
	}
	buffered := bufio.NewWriter(to)
	err = r.eachLine(exportFile, func(line []byte) error {
		var record struct{ Slot uint64 }
		err := json.Unmarshal(line, &record)
		if err == nil && record.Slot > after {
			_, err = buffered.Write(line)
		}
		return err
	})
	if err = errors.Join(err, buffered.Flush()); err != nil {
		return after, err
	}
	return slots.Last, gapAfter(after, slots)
}

// Acts returns the cell's acts, oldest first.
func (r Remains) Acts() (acts []*wire.Act, err error) {
	err = r.eachLine(actsFile, func(line []byte) error {
		acts = append(acts, &wire.Act{})
		return protojson.Unmarshal(line, acts[len(acts)-1])
	})
	return acts, err
}

// trail returns the entries about a subject, which has those tasks and dockets, or with "" about a tenant or everything.
// The files don't say whose records an export or a list showed, so each such read that may have shown the subject's is included.
func (r Remains) trail(tenant, subject string, ids map[string]bool) (entries []trail.Entry, err error) {
	err = r.eachLine(trailFile, func(line []byte) error {
		var entry trail.Entry
		if err := r.Deployment.App.Unmarshal(line, &entry); err != nil {
			return err
		}
		isOfMany := entry.Action == "read" && entry.What != "trail" && entry.Subject == "" && entry.ID == ""
		switch {
		case tenant == "", isOfMany && slices.Contains([]string{"", tenant}, entry.Tenant):
		case entry.Tenant != tenant:
			return nil
		case subject == "", entry.Subject == subject:
		case entry.Subject == "" && ids[entry.ID]:
			entry.Subject = subject
		default:
			return nil
		}
		entries = append(entries, entry)
		return nil
	})
	return entries, err
}
