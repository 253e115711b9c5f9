package config

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"larchfield.example/unidose/internal/core/app"
)

// File returns the path of the configuration file of the deployment in dir.
func File(a *app.Definition, dir string) string { return filepath.Join(dir, a.Name+".toml") }

// File returns the path of the deployment's configuration file.
func (d *Deployment) File() string { return File(d.App, d.Dir) }

// Load reads and validates the deployment in dir. Settings that the file omits
// get their defaults, and every path in the result is absolute.
func Load(a *app.Definition, dir string) (*Deployment, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	text, err := os.ReadFile(File(a, dir))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("no deployment here, `%s init` makes one: %w", a.Name, err)
	}
	if err != nil {
		return nil, err
	}
	d, err := parse(a, dir, text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", File(a, dir), err)
	}
	return d, nil
}

func parse(a *app.Definition, dir string, text []byte) (*Deployment, error) {
	d := Defaults(a)
	if err := toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(&d); err != nil {
		return nil, explain(err, text)
	}
	if err := d.defaultStandins(text); err != nil {
		return nil, err
	}
	for i := range d.Systems {
		d.Systems[i].DefaultProtocol()
	}
	d.Dir = dir
	d.resolvePaths()
	if err := d.Validate(); err != nil {
		return nil, err
	}
	return &d, nil
}

// explain rewrites a decoding error so that it names the setting at fault.
func explain(err error, text []byte) error {
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		var errs []error
		for _, e := range unknown.Errors {
			row, _ := e.Position()
			errs = append(errs, fmt.Errorf("line %d: unknown setting %s", row, strings.Join(e.Key(), ".")))
		}
		return errors.Join(errs...)
	}
	if bad, ok := errors.AsType[*toml.DecodeError](err); ok {
		row, _ := bad.Position()
		if lines := bytes.Split(text, []byte("\n")); row >= 1 && row <= len(lines) {
			return fmt.Errorf("line %d, `%s`: %w", row, bytes.TrimSpace(lines[row-1]), err)
		}
	}
	return err
}

// defaultStandins fills in what each stand-in's table omits. It has to look at
// the text again because zero is a meaningful latency, stock and seed.
func (d *Deployment) defaultStandins(text []byte) error {
	var file struct {
		Systems []struct {
			Standin map[string]any `toml:"standin"`
		} `toml:"system"`
	}
	if err := toml.Unmarshal(text, &file); err != nil {
		return err
	}
	// The id is random, and unlike a fresh draw it is the same after a restart.
	defaults := DefaultStandin(uint64(crc32.ChecksumIEEE([]byte(d.ID))))
	for i, system := range file.Systems {
		s, written := d.Systems[i].Standin, system.Standin
		if s == nil {
			continue
		}
		fallBack(written, "seed", &s.Seed, defaults.Seed)
		fallBack(written, "min_latency", &s.MinLatency, defaults.MinLatency)
		fallBack(written, "max_latency", &s.MaxLatency, defaults.MaxLatency)
		fallBack(written, "slow_latency", &s.SlowLatency, defaults.SlowLatency)
		fallBack(written, "stock", &s.Stock, defaults.Stock)
	}
	return nil
}

func fallBack[T any](written map[string]any, key string, setting *T, value T) {
	for k := range written {
		if strings.EqualFold(k, key) { // as the decoder matches keys
			return
		}
	}
	*setting = value
}

func (d *Deployment) resolvePaths() {
	d.MarkerDir = d.absolute(d.MarkerDir)
	for _, cell := range d.Cells {
		for i := range cell.Replicas {
			cell.Replicas[i].Data = d.absolute(cell.Replicas[i].Data)
		}
	}
	for _, system := range d.Systems {
		for i := range system.Shims {
			system.Shims[i].Data = d.absolute(system.Shims[i].Data)
		}
		if files := system.TLS; files != nil {
			files.CA, files.Identity = d.absolute(files.CA), d.absolute(files.Identity)
		}
		if system.Standin != nil {
			system.Standin.Data = d.absolute(system.Standin.Data)
		}
	}
}

// absolute resolves path against Dir. An empty path stays empty, so that
// Validate can report it as missing.
func (d *Deployment) absolute(path string) string {
	switch {
	case path == "":
		return ""
	case filepath.IsAbs(path):
		return filepath.Clean(path)
	}
	return filepath.Join(d.Dir, path)
}
