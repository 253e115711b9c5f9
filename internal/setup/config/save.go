package config

import (
	"bytes"
	_ "embed"
	"fmt"
	"path/filepath"
	"strings"
	"text/template"

	"github.com/pelletier/go-toml/v2"

	"larchfield.example/unidose/internal/sys/durable"
)

//go:embed unidose.toml.tmpl
var fileTemplate string

// Save validates the deployment and replaces its file with a freshly commented
// one. Paths inside Dir are written relative to it, so the folder can be moved.
func (d *Deployment) Save() error {
	if err := d.Validate(); err != nil {
		return err
	}
	text, err := d.render()
	if err != nil {
		return err
	}
	// Neither a node that starts meanwhile nor one after a power cut may read half a file.
	return durable.Replace(d.File(), bytes.NewReader(text))
}

func (d *Deployment) render() ([]byte, error) {
	tmpl, err := template.New("").Funcs(template.FuncMap{
		"quote":    quote,
		"path":     func(path string) string { return quote(d.relative(path)) },
		"tables":   tables,
		"duration": func(d Duration) string { return quote(compact(d)) },
	}).Parse(fileTemplate)
	if err != nil {
		return nil, err
	}
	var text bytes.Buffer
	err = tmpl.Execute(&text, d)
	return text.Bytes(), err
}

func (d *Deployment) relative(path string) string {
	if rel, err := filepath.Rel(d.Dir, path); err == nil && filepath.IsLocal(rel) {
		return rel
	}
	return path
}

// tables writes a list of tables, whose keys are the site's own and may need quoting.
func tables(name string, list any) (string, error) {
	text, err := toml.Marshal(map[string]any{name: list})
	return strings.TrimSpace(string(text)), err
}

// compact writes 24h0m0s as 24h.
func compact(d Duration) string {
	return strings.NewReplacer("h0m0s", "h", "m0s", "m").Replace(d.String())
}

// quote writes a TOML basic string, whose escapes differ from Go's.
func quote(s string) string {
	var quoted strings.Builder
	for _, r := range s {
		if r < ' ' || r == 0x7f || r == '"' || r == '\\' {
			fmt.Fprintf(&quoted, `\u%04X`, r)
		} else {
			quoted.WriteRune(r)
		}
	}
	return `"` + quoted.String() + `"`
}
