package config

import (
	"bytes"
	_ "embed"
	"fmt"
	"maps"
	"path/filepath"
	"strings"
	"text/template"

	"github.com/pelletier/go-toml/v2"

	"larchfield.example/unidose/internal/sys/durable"
)

//go:embed file.toml.tmpl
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
	text, err := d.fill(d.App.Say(fileTemplate), d)
	return []byte(text), err
}

func (d *Deployment) renderSections() (text string, err error) {
	switch sections := d.App.Config.Sections; {
	case sections == nil:
	case sections.Template != "":
		text, err = d.fill(sections.Template, d.Sections)
	default:
		var plain []byte
		plain, err = toml.Marshal(d.Sections)
		text = string(plain)
	}
	return strings.TrimSpace(text), err
}

func (d *Deployment) fill(form string, data any) (string, error) {
	tmpl, err := template.New("").Funcs(template.FuncMap{
		"quote":    quote,
		"list":     list,
		"path":     func(path string) string { return quote(d.relative(path)) },
		"tables":   tables,
		"duration": func(d Duration) string { return quote(compact(d)) },
		"sections": d.renderSections,
		"systems":  d.abridgedSystems,
		"usedBy":   d.settingsUsedBy,
	}).Parse(form)
	if err != nil {
		return "", err
	}
	var text strings.Builder
	err = tmpl.Execute(&text, data)
	return text.String(), err
}

// settingsUsedBy leaves out those that only another system's stand-in uses.
func (d *Deployment) settingsUsedBy(system string, all map[string]int) map[string]int {
	used := maps.Clone(all)
	for _, setting := range d.App.Config.Standin {
		if setting.System != "" && setting.System != system {
			delete(used, setting.Key)
		}
	}
	return used
}

func (d *Deployment) relative(path string) string {
	if rel, err := filepath.Rel(d.Dir, path); err == nil && filepath.IsLocal(rel) {
		return rel
	}
	return path
}

// tables writes a list of tables, whose keys may need quoting.
func tables(name string, rows any) (string, error) {
	text, err := toml.Marshal(map[string]any{name: rows})
	return strings.TrimSpace(string(text)), err
}

func list(values []string) string {
	quoted := make([]string, len(values))
	for i, value := range values {
		quoted[i] = quote(value)
	}
	return "[" + strings.Join(quoted, ", ") + "]"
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
