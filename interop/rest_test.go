//go:build interop

package interop

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"larchfield.example/unidose/internal/lab/audit"
	"larchfield.example/unidose/internal/lab/load"
	"larchfield.example/unidose/internal/setup/config"
)

// playAtAVendor runs the pharmacy from the edited example, with each ability that it shows, while leaders and shims are killed. It
// demands that every promise was kept, and waits for each order for that long.
func playAtAVendor(t *testing.T, wait time.Duration, edit func(mapping, address, ca string) string) audit.Counts {
	v := newVendor(t.TempDir())
	address, trust := behindNginx(t, v.handler())
	example, err := os.ReadFile("../deploy/mapping.toml")
	must(t, err)
	mapping, logs := filepath.Join(v.dir, "mapping.toml"), map[string]string{}
	able := strings.NewReplacer("# idempotency =", "idempotency =", "# not_performed =", "not_performed =", "# lookup.", "lookup.")
	must(t, os.WriteFile(mapping, []byte(edit(able.Replace(string(example)), address, trust.CA)), 0o600))
	must(t, os.Mkdir(filepath.Join(v.dir, "secrets"), 0o700))
	must(t, os.WriteFile(filepath.Join(v.dir, "secrets", "vendor"), []byte("Bearer "+vendorSecret+"\n"), 0o600))
	must(t, os.WriteFile(filepath.Join(v.dir, "secrets", "client"), []byte(vendorSecret+"\n"), 0o600))
	s := startCell(t, func(d *config.Deployment) {
		for i, old := range d.Systems {
			d.Systems[i] = config.System{
				Name: old.Name, Shims: old.Shims, Address: address, TLS: trust, Protocol: config.ProtocolREST, Mapping: mapping, Repeatable: old.Name == "formulary",
			}
			logs[old.Name] = v.log(old.Name)
		}
	})

	traffic := load.Traffic{Seed: 1, IDPrefix: "o", Rate: 100, Duration: 30 * time.Second, Skew: 1, FirstHospital: 1, Hospitals: 10}
	player := load.Player{Client: s.client, History: filepath.Join(v.dir, "history.jsonl"), Patience: wait}
	played := make(chan error, 1)
	go func() {
		_, err := player.Play(t.Context(), traffic.Events())
		played <- err
	}()
	for _, name := range []string{"leader", "shim-cabinet", "shim-formulary", "shim-billing", "leader", "shim-register", "shim-cabinet"} {
		if time.Sleep(2 * time.Second); name == "leader" {
			name = s.leader(t).Name
		}
		must(t, s.Kill(name))
		time.Sleep(2 * time.Second)
		must(t, s.Start(name))
	}
	t.Log("the load ended with:", <-played)

	evidence, err := load.ReadEvidence(s.deployment, []string{player.History}, logs)
	must(t, err)
	report := audit.Check(evidence)
	if v.locked(func() { t.Logf("the vendor saw %v\n%v", v.counts, report) }); !report.OK() || report.Counts.Dispensed < 1000 {
		t.Error("the audit did not pass, or too few orders were dispensed")
	}
	must(t, s.Crashed())
	must(t, filepath.WalkDir(s.deployment.Dir, func(path string, _ fs.DirEntry, _ error) error {
		if text, _ := os.ReadFile(path); bytes.Contains(text, []byte(vendorSecret)) {
			t.Errorf("%s has the secret", path)
		}
		return nil
	}))
	return report.Counts
}

func TestWithIdempotencyNoOrderAtAVendorFailsOrNeedsAPerson(t *testing.T) {
	counts := playAtAVendor(t, patience, func(mapping, _, _ string) string { return mapping })
	if counts.Dispensed+counts.Rejected != counts.Orders {
		t.Errorf("not every order was acknowledged: %+v", counts)
	}
}

func TestWithOAuthAndNoIdempotencyAVendorPerformsNothingTwice(t *testing.T) {
	counts := playAtAVendor(t, 10*time.Second, func(mapping, address, ca string) string {
		return regexp.MustCompile(`idempotency = .*|Authorization = \{.*?\}, `).ReplaceAllString(mapping, "") + fmt.Sprintf(`
[oauth2]
token_url = "https://%s/oauth2/token"
client_id = "unidose"
client_secret = {file = "secrets/client"}
ca = %q`, address, ca)
	})
	if counts.Unfinished() == 0 {
		t.Error("no call was left in doubt, so the faults did not bite")
	}
}
