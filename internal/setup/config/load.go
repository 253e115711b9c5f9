package config

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/sys/textfile"
)

// File returns the path of the configuration file of the deployment in dir.
func File(a *app.Definition, dir string) string { return filepath.Join(dir, a.Name+".toml") }

// File returns the path of the deployment's configuration file.
func (d *Deployment) File() string { return File(d.App, d.Dir) }

// Load reads and validates the deployment in dir. Settings that the file omits
// get their defaults, and every path in the result is absolute.
func Load(a *app.Definition, dir string) (*Deployment, error) {
	d, err := Examine(a, dir)
	if err != nil {
		return nil, err
	}
	return d, nil
}

// Examine is Load, but returns an invalid deployment too if its file can be decoded, for further checks.
func Examine(a *app.Definition, dir string) (*Deployment, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	text, err := textfile.Read(File(a, dir))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("no deployment here, `%s init` makes one: %w", a.Name, err)
	}
	if err != nil {
		return nil, err
	}
	d, err := parse(a, dir, text)
	if err != nil {
		return d, fmt.Errorf("%s: %w", File(a, dir), err)
	}
	return d, nil
}

func parse(a *app.Definition, dir string, text []byte) (*Deployment, error) {
	d := Defaults(a)
	if err := d.decode(text); err != nil {
		return nil, err
	}
	for i := range d.Systems {
		d.Systems[i].DefaultProtocol()
	}
	d.dropStandinsAbilities()
	d.Dir = dir
	d.resolvePaths()
	return &d, d.Validate()
}

func (d *Deployment) resolvePaths() {
	d.MarkerDir = d.absolute(d.MarkerDir)
	if files := d.Doors.TLS; files != nil {
		files.Cert, files.Key = d.absolute(files.Cert), d.absolute(files.Key)
	}
	for _, cell := range d.Cells {
		for machine := range cell.EachMachine {
			machine.Data = d.absolute(machine.Data)
		}
	}
	for i, system := range d.Systems {
		d.Systems[i].Mapping, d.Systems[i].TokenFile = d.absolute(system.Mapping), d.absolute(system.TokenFile)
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
