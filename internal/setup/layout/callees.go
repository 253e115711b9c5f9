package layout

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/sys/durable"
)

func calleesDir(dir string) string { return filepath.Join(dir, "callees") }

// checkCallees reads the token and the authority of each system of the protocol once.
func checkCallees(d *config.Deployment) error {
	for _, system := range d.Systems {
		if system.Protocol != config.ProtocolOnce {
			continue
		}
		if _, err := system.ReadToken(); err != nil {
			return fmt.Errorf("system %s: %w", system.Label(), err)
		}
		if _, err := system.TLS.Load(); err != nil {
			return fmt.Errorf("system %s: its authority: %w", system.Label(), err)
		}
	}
	return nil
}

// adoptCalleeFiles copies those into the deployment's folder if a shim is on another machine, since a bundle has only what is there.
func adoptCalleeFiles(d *config.Deployment) error {
	for i := range d.Systems {
		system := &d.Systems[i]
		if system.Protocol != config.ProtocolOnce || !slices.ContainsFunc(system.Shims, func(shim config.Shim) bool { return shim.Host != "" }) {
			continue
		}
		// Each region may have a system of that name, and has its own shims.
		stem := filepath.Join(calleesDir(d.Dir), strings.TrimSuffix(system.Shims[0].Name+"."+system.Instance, "."))
		for ending, path := range map[string]*string{".token": &system.TokenFile, ".pem": &system.TLS.CA} {
			if *path == "" {
				continue
			}
			if err := copyFile(stem+ending, *path); err != nil {
				return err
			}
			*path = stem + ending
		}
	}
	return nil
}

func copyFile(to, from string) error {
	text, err := os.ReadFile(from)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(to), 0o700); err != nil {
		return err
	}
	return durable.Replace(to, bytes.NewReader(text))
}
