package config_test

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	. "larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/pharmacy"
)

// minimal is a file with every required setting and no other.
const minimal = `id = "test"
[[cell]]
name = "a"
replica = [
  {name = "a1", zone = "z1", api = "h1:1", peer = "h1:2", data = "data/a1"},
  {name = "a2", zone = "z1", api = "h2:1", peer = "h2:2", data = "data/a2"},
  {name = "a3", zone = "z2", api = "h3:1", peer = "h3:2", data = "data/a3"},
  {name = "a4", zone = "z2", api = "h4:1", peer = "h4:2", data = "data/a4"},
  {name = "a5", zone = "z3", api = "h5:1", peer = "h5:2", data = "/var/a5"},
]
[[system]]
name = "formulary"
address = "f:1"
insecure = true
shim = [{name = "shim-f", data = "data/shim-f"}]
[[system]]
name = "cabinet"
address = "c:1"
insecure = true
shim = [{name = "shim-c", data = "data/shim-c"}]
standin = {name = "standin-c", data = "data/standin-c"}
[[system]]
name = "billing"
address = "b:1"
insecure = true
shim = [{name = "shim-b", data = "data/shim-b"}]
[[system]]
name = "register"
address = "r:1"
insecure = true
shim = [{name = "shim-r", data = "data/shim-r"}]
`

func load(t *testing.T, text string) (*Deployment, error) {
	t.Helper()
	dir := t.TempDir()
	if err := os.WriteFile(File(pharmacy.Definition, dir), []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return Load(pharmacy.Definition, dir)
}

func mustLoad(t *testing.T, text string) *Deployment {
	t.Helper()
	d, err := load(t, text)
	if err != nil {
		t.Fatal(err)
	}
	return d
}

func equal[T any](t *testing.T, what string, got, want T) {
	t.Helper()
	if !reflect.DeepEqual(got, want) {
		t.Errorf("%s is %+v, want %+v", what, got, want)
	}
}

func TestOmittedSettingsGetDefaults(t *testing.T) {
	d := mustLoad(t, minimal+"[orders]\ndeadline = '5s'\n")
	equal(t, "the deadline", d.Tasks.Deadline.Duration, 5*time.Second)
	equal(t, "the window", d.Tasks.Window.Duration, 24*time.Hour)
	equal(t, "the timing", d.Timing, Defaults(pharmacy.Definition).Timing)
	equal(t, "the stock", d.Systems[1].Standin.Settings["stock"], 100_000)
	equal(t, "the least latency", d.Systems[1].Standin.MinLatency.Duration, 20*time.Millisecond)
	equal(t, "a relative folder", d.Cells[0].Replicas[0].Data, filepath.Join(d.Dir, "data/a1"))
	equal(t, "an absolute folder", d.Cells[0].Replicas[4].Data, "/var/a5")
}

func TestSaveKeepsEverySettingIncludingZeroes(t *testing.T) {
	d := mustLoad(t, minimal)
	d.Ordering = OrderingTotal
	d.MarkerDir = "/run/a \"quoted\\\" näme"
	d.Tasks = Tasks{Duration{90 * time.Minute}, Duration{}, Duration{10 * time.Second}, Duration{10*time.Hour + time.Second}, 7, []string{}, 9}
	d.Timing = Timing{Duration{150 * time.Millisecond}, Duration{10 * time.Minute}, Duration{1500 * time.Millisecond}, Duration{90 * time.Second}}
	d.Systems[0].Ordered, d.Systems[2].Settle = true, true
	standin := d.Systems[1].Standin
	*standin = Standin{Name: standin.Name, Data: standin.Data, SlowShare: 1e-7, LostReplyShare: 1, Settings: map[string]int{"stock": 0}}
	if err := d.Save(); err != nil {
		t.Fatal(err)
	}
	again, err := Load(pharmacy.Definition, d.Dir)
	if err != nil {
		t.Fatal(err)
	}
	equal(t, "the reloaded deployment", again, d)

	text, _ := os.ReadFile(File(pharmacy.Definition, d.Dir))
	if strings.Contains(string(text), d.Dir) {
		t.Error("the file names its own folder, so the folder cannot be moved")
	}
}

func TestBadSettingsAreRefusedByName(t *testing.T) {
	swap := func(old, new string) string { return strings.Replace(minimal, old, new, 1) }
	for want, text := range map[string]string{
		"unknown setting orders.dedline":   minimal + "[orders]\ndedline = '1s'",
		"unknown setting tasks":            minimal + "[tasks]\ndeadline = '1s'",
		"unknown setting fhir.drug":        minimal + "[fhir]\ndrug = 'x'",
		"unknown setting hl7_site.zone":    minimal + "[[hl7_site]]\nzone = 'x'",
		"unknown setting issuer.tenants":   minimal + "[[issuer]]\ntenants = ['x']",
		"hospitals: h1 is not":             minimal + "[[issuer]]\nhospitals = 'h1'",
		"unknown setting mllp":             "mllp = 'h1:3'\n" + minimal,
		"unknown setting orders.windo":     "orders = {windo = '1h'}\n" + minimal,
		"line 2: unknown setting colour":   "\ncolour = 1\n" + minimal,
		"unknown setting system.stock":     minimal + "stock = 1",
		"unknown setting cell.replica.mlp": swap(`peer = "h1:2"`, `peer = "h1:2", mlp = "h1:3"`),
		"replica a1: mllp":                 swap(`peer = "h1:2"`, `peer = "h1:2", mllp = "h1"`),
		"stock: -1 is negative":            swap("standin = {", "standin = {stock = -1, "),
		"stock: many is not":               swap("standin = {", "standin = {stock = 'many', "),
		"deadline = 'soon'":                minimal + "[orders]\ndeadline = 'soon'",
		"orders.retention":                 minimal + "[orders]\nretention = '24h5m29s'",
		"orders.window":                    minimal + "[orders]\nwindow = '2000000h'",
		"orders.max_in_flight":             minimal + "[orders]\nmax_in_flight = 0",
		"timing.election":                  minimal + "[timing]\nelection = '1ms'",
		"ordering":                         "ordering = 'any'\n" + minimal,
		"is inside the folder of replica":  "marker_dir = 'data/a1/markers'\n" + minimal,
		"marker_dir: is missing":           "marker_dir = ''\n" + minimal,
		`id: ""`:                           swap(`id = "test"`, ""),
		"has 4 replicas":                   swap(`{name = "a5"`, "#"),
		`zone "z1" holds a majority`:       swap("z3", "z1"),
		`"a1" is already used`:             swap(`"shim-f"`, `"a1"`),
		`"../a1" must be`:                  swap(`"a1"`, `"../a1"`),
		`"h1:1" is already used`:           swap("f:1", "h1:1"),
		"replica a2: peer":                 swap("h2:2", "h2:70000"),
		"replica a2: data":                 swap("data/a2", "data/x/../a1"),
		"shim shim-f: data":                swap("data/shim-f", "data/a1/shim"),
		"the configuration file":           swap("data/a2", "."),
		"system billing: is missing":       swap(`"billing"`, `"ledger"`),
		"f:1 is not on loopback":           swap("insecure = true", ""),
		"can't have both":                  swap("insecure = true", "insecure = true\ntls = {}"),
		"needs at least one shim":          swap(`shim = [{name = "shim-r"`, "#"),
		"max_latency":                      swap("standin = {", "standin = {max_latency = '1ms', "),
		"slow_share":                       swap("standin = {", "standin = {slow_share = nan, "),
	} {
		if _, err := load(t, text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got the error %v, want one that says %q", err, want)
		}
	}
	mustLoad(t, minimal+"[orders]\nretention = '24h5m30s'")
}

func TestLookUps(t *testing.T) {
	d := mustLoad(t, minimal)
	cell, id, _ := d.Replica("a3")
	equal(t, "a3's URL", cell.Replicas[id-1].URL(), "https://h3:1")
	system, shim, _ := d.Shim("shim-b")
	equal(t, "shim-b", system.Name+" "+shim.Name, "billing shim-b")
	system, _ = d.Standin("standin-c")
	equal(t, "the action log", system.ActionLog(), filepath.Join(d.Dir, "data/standin-c/cabinet.jsonl"))
	if _, _, err := d.Replica("shim-b"); err == nil {
		t.Error("a shim was found as a replica")
	}
	equal(t, "a1's command", d.Nodes("/bin/unidose")[0].Command, []string{"/bin/unidose", "replica", d.Dir, "a1"})
}

func TestOnlyLoopbackKeepsItsHostWhenListening(t *testing.T) {
	for address, want := range map[string]string{
		"127.0.0.2:1": "127.0.0.2:1", "[::1]:1": "[::1]:1", "localhost:1": "localhost:1",
		"10.0.0.1:1": ":1", "orders.example:1": ":1",
	} {
		equal(t, address, ListenAddress(address), want)
	}
}

// Whatever is accepted must survive being saved and read again.
func FuzzParse(f *testing.F) {
	f.Add([]byte(minimal))
	f.Add([]byte(minimal + "[orders]\nwindow = '1h'\n[timing]\ncall = '10m'\n"))
	f.Fuzz(func(t *testing.T, text []byte) {
		d, err := Parse(pharmacy.Definition, "/srv/unidose", text)
		if err != nil {
			return
		}
		saved, err := Render(d)
		if err != nil {
			t.Fatal(err)
		}
		again, err := Parse(pharmacy.Definition, d.Dir, saved)
		if err != nil {
			t.Fatal(err)
		}
		equal(t, "the reloaded deployment", again, d)
	})
}
