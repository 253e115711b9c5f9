package config_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/layout"
	"larchfield.example/unidose/pharmacy"
)

// loadWith loads a new deployment's file with more text at its end.
func loadWith(t *testing.T, a *app.Definition, more string) (*config.Deployment, error) {
	made, err := layout.Init(a, t.TempDir(), layout.Options{})
	if err != nil {
		t.Fatal(err)
	}
	text, err := os.ReadFile(made.File())
	if err == nil {
		err = os.WriteFile(made.File(), append(text, more...), 0o600)
	}
	if err != nil {
		t.Fatal(err)
	}
	return config.Load(a, made.Dir)
}

func TestTheDoorsCertificateOutlivesARewrite(t *testing.T) {
	d, err := loadWith(t, pharmacy.Definition, "\n[doors.tls]\ncert = 'tls/a.crt'\nkey = '/tls/a.key'\n")
	if err == nil {
		err = d.Save()
	}
	if err == nil {
		d, err = config.Load(d.App, d.Dir)
	}
	if err != nil {
		t.Fatal(err)
	}
	if cert, key := d.Doors.Files(); cert != filepath.Join(d.Dir, "tls/a.crt") || key != "/tls/a.key" {
		t.Errorf("got %s and %s", cert, key)
	}
}

func TestHalfOfTheDoorsCertificateIsRefused(t *testing.T) {
	for table, want := range map[string]string{"cert = 'a'": "key is missing", "": "cert is missing", "crt = 'a'": "unknown setting doors.tls.crt"} {
		if _, err := loadWith(t, pharmacy.Definition, "\n[doors.tls]\n"+table); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: want %q, got %v", table, want, err)
		}
	}
}

func TestAnApplicationMayHaveItsOwnTableCalledDoors(t *testing.T) {
	type tables struct{ Doors struct{ Width int } }
	a := *pharmacy.Definition
	a.Config.Sections = &app.Sections{New: func() any { return new(tables) }, Check: func(any) error { return nil }, Template: " "}
	d, err := loadWith(t, &a, "\n[doors]\nwidth = 3\n[doors.tls]\ncert = 'a'\nkey = 'a'\n")
	if err != nil || d.Sections.(*tables).Doors.Width != 3 || d.Doors.TLS == nil {
		t.Errorf("got %+v, %v", d, err)
	}
}
