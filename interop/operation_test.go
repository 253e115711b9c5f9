//go:build interop

package interop

import (
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"larchfield.example/unidose/client"
	"larchfield.example/unidose/internal/setup/keys"
)

func TestPromtoolAcceptsTheMetrics(t *testing.T) {
	s := startCell(t)
	s.placeUntil(t, "o-1", "p1", "c1", client.Dispensed)
	trust, err := keys.Trusting(s.deployment.Dir)
	must(t, err)
	scraper := &http.Client{Transport: &http.Transport{TLSClientConfig: trust}}

	for _, node := range []string{s.replicas()[0].URL(), "http://" + s.deployment.Systems[0].Shims[0].Monitor} {
		response, err := scraper.Get(node + "/metrics")
		must(t, err)
		text, err := io.ReadAll(response.Body)
		must(t, err)
		response.Body.Close()
		promtool := exec.Command("promtool", "check", "metrics")
		promtool.Stdin = strings.NewReader(string(text))
		if complaints, err := promtool.CombinedOutput(); err != nil || !strings.Contains(string(text), "\nunidose_") {
			t.Errorf("%s: %v\n%s\n%s", node, err, complaints, text)
		}
	}
}

func TestPromtoolAcceptsTheRules(t *testing.T) {
	run(t, "promtool", "check", "config", "--syntax-only", "../deploy/prometheus.yml")
	run(t, "promtool", "check", "rules", "--lint-fatal", "../deploy/alerts.yml")
	run(t, "promtool", "test", "rules", "../deploy/alerts_test.yml")
}

func TestSystemdAcceptsTheUnits(t *testing.T) {
	dir := t.TempDir() // The timer needs its service beside it.
	for _, name := range []string{"unidose-clock.service", "unidose-replica@.service", "unidose-shim@.service", "unidose-keys.service", "unidose-keys.timer", "unidose-backup.service"} {
		text, err := os.ReadFile("../deploy/systemd/" + name)
		must(t, err)
		// The check wants the executable to exist.
		unit := filepath.Join(dir, strings.Replace(name, "@", "@a1", 1))
		must(t, os.WriteFile(unit, []byte(strings.ReplaceAll(string(text), "ExecStart=unidose", "ExecStart="+binary)), 0o644))
		// It exits with 0 on a setting that it doesn't know, and only mentions it.
		if output, err := exec.Command("systemd-analyze", "verify", unit).CombinedOutput(); err != nil || strings.Contains(string(output), "unidose") {
			t.Errorf("%s: %v\n%s", name, err, output)
		}
	}
}
