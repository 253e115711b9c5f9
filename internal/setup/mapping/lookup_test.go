package mapping_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/mapping"
	"larchfield.example/unidose/once"
	"larchfield.example/unidose/pharmacy"
)

func check(t *testing.T, application *app.Definition, text string, systems ...config.System) ([]string, error) {
	file := filepath.Join(t.TempDir(), "mapping.toml")
	if err := os.WriteFile(file, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	d := &config.Deployment{App: application}
	for _, system := range systems {
		system.Mapping = file
		d.Systems = append(d.Systems, system)
	}
	return mapping.Check(d)
}

func wantRefusal(t *testing.T, name string, err error, want string) {
	t.Helper()
	if (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
		t.Errorf("%s: got %v, want %q", name, err, want)
	}
}

func TestALookupMustNotFindAnotherHospitalsCall(t *testing.T) {
	const refusal = "line 16: call.cabinet.lookup.path: must send {call}, or {hospital} beside {order_id}, or it could find another hospital's call"
	at := func(address string, tenants ...string) config.System {
		return config.System{Name: "cabinet", Address: address, Tenants: tenants}
	}
	byOrder := strings.NewReplacer(`reference={call}`, `order={order_id}`, `reference" = "{call}"`, `order" = "{order_id}"`).Replace(sample)
	for name, c := range map[string]struct {
		edits   []string
		systems []config.System
		want    string
	}{
		"all hospitals":         {nil, []config.System{at("x")}, refusal},
		"two hospitals":         {nil, []config.System{at("x", "h1"), at("y", "h2", "h3")}, refusal},
		"two at one address":    {nil, []config.System{at("x", "h1"), at("x", "h2")}, refusal},
		"an address each":       {nil, []config.System{at("x", "h1"), at("y", "h2")}, ""},
		"it is in the query":    {[]string{`order={`, `at={hospital}&order={`}, []config.System{at("x")}, ""},
		"it is in a header":     {[]string{`headers = {`, `headers = {X-Site = "{hospital}", `}, []config.System{at("x")}, ""},
		"it is a condition":     {[]string{`order" = `, `site" = "{hospital}", "/order" = `}, []config.System{at("x")}, ""},
		"{call} is a condition": {[]string{`order" = "{order_id}"`, `order" = "{call}"`}, []config.System{at("x")}, ""},
	} {
		_, err := check(t, pharmacy.Definition, strings.NewReplacer(c.edits...).Replace(byOrder), c.systems...)
		wantRefusal(t, name, err, c.want)
	}
}

type posting struct {
	Tenant string `json:"tenant"`
	Task   string `json:"task_id"`
	Memo   string `json:"memo,omitempty"`
}

var ledger = (&once.App[struct{ Memo string }]{
	Name:  "books",
	Calls: []once.AnyCall{once.NewCall[posting, struct{}]("ledger.debit"), once.NewCall[posting, struct{}]("ledger.credit")},
	Run:   func(*once.Task, struct{ Memo string }) error { return nil },
}).Definition()

// ledgerMapping has KIND stand for debit in the one call, and for credit in the other.
func ledgerMapping(method, path, lookup, when string) string {
	table := `[call."ledger.KIND"]
method = "` + method + `"
path = "` + path + `"
reply = [{status = [200], fields = {ref = "/id"}}]
lookup = {path = "` + lookup + `", reply = [{status = [200], when = {"/state" = "` + when + `"}, fields = {ref = "/id"}}]}
`
	return "unshared = true\n" + strings.ReplaceAll(table, "KIND", "debit") + strings.ReplaceAll(table, "KIND", "credit")
}

func TestALookupMustNeitherFindItsTasksOtherCallNorPerformItsOwn(t *testing.T) {
	for text, want := range map[string]string{
		ledgerMapping("POST", "/KIND/{call}", "/{tenant}/{task_id}", "done"):      "could find another call with the same {task_id}",
		ledgerMapping("POST", "/KIND/{call}", "/{tenant}/{task_id}/KIND", "done"): "",
		ledgerMapping("POST", "/KIND/{call}", "/{tenant}/{task_id}", "KINDed"):    "",
		ledgerMapping("POST", "/entries/{call}", "/entries/{call}", "done"):       "",
		ledgerMapping("GET", "/KIND/{call}", "/KIND/{call}", "done"):              "is the call itself",
	} {
		_, err := check(t, ledger, text, config.System{Name: "ledger"})
		wantRefusal(t, text, err, want)
	}
}

var books = (&once.App[struct{ Memo string }]{
	Name:  "books",
	Calls: []once.AnyCall{once.NewCall[posting, struct{}]("debit"), once.NewCall[posting, struct{}]("credit")},
	Run:   func(*once.Task, struct{ Memo string }) error { return nil },
}).Definition()

func TestALookupMustNotFindTheCallOfAnotherSystemAtItsAddress(t *testing.T) {
	for _, c := range []struct{ lookup, address, want string }{
		{"/{tenant}/{task_id}", "x", "could find another call with the same {task_id}"},
		{"/{tenant}/{task_id}", "y", ""},
		{"/{tenant}/{task_id}/KIND", "x", ""},
	} {
		text := strings.ReplaceAll(ledgerMapping("POST", "/KIND/{call}", c.lookup, "done"), "ledger.", "")
		_, err := check(t, books, text, config.System{Name: "debit", Address: "x"}, config.System{Name: "credit", Address: c.address})
		wantRefusal(t, c.lookup+" at "+c.address, err, c.want)
	}
}

func TestALookupMustNotFindTheCallOfAnotherMappingAtItsAddress(t *testing.T) {
	for _, c := range []struct {
		lookup, address string
		filesAtHand     int
		want            string
	}{
		{"/{tenant}/{task_id}", "x", 2, "could find another call with the same {task_id}"},
		{"/{tenant}/{task_id}", "y", 2, ""},
		{"/{tenant}/{task_id}/KIND", "x", 2, ""},
		{"/{tenant}/{task_id}/KIND", "x", 1, ""},
	} {
		dir := t.TempDir()
		d := &config.Deployment{App: books, Systems: []config.System{
			{Name: "debit", Address: "x", Mapping: filepath.Join(dir, "debit.toml")},
			{Name: "credit", Address: c.address, Mapping: filepath.Join(dir, "credit.toml")},
		}}
		both := strings.ReplaceAll(ledgerMapping("POST", "/KIND/{call}", c.lookup, "done"), "ledger.", "")
		for i, table := range strings.Split(both, "[call.")[1:][:c.filesAtHand] {
			if err := os.WriteFile(d.Systems[i].Mapping, []byte("unshared = true\n[call."+table), 0o600); err != nil {
				t.Fatal(err)
			}
		}
		_, err := mapping.Check(d)
		wantRefusal(t, c.lookup+" at "+c.address, err, c.want)
	}
}

func TestHeadersKeepTheLookupsOfTwoMappingsApart(t *testing.T) {
	d := &config.Deployment{App: books}
	both := strings.ReplaceAll(ledgerMapping("POST", "/KIND/{call}", "/{tenant}/{task_id}", "done"), "ledger.", "")
	for i, name := range []string{"debit", "credit"} {
		file, table := filepath.Join(t.TempDir(), "mapping.toml"), strings.Split(both, "[call.")[i+1]
		if err := os.WriteFile(file, []byte(`headers = {X-Book = "`+name+"\"}\nunshared = true\n[call."+table), 0o600); err != nil {
			t.Fatal(err)
		}
		d.Systems = append(d.Systems, config.System{Name: name, Address: "x", Mapping: file})
	}
	_, err := mapping.Check(d)
	wantRefusal(t, "one lookup with two headers", err, "")
}
