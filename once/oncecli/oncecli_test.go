package oncecli_test

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"larchfield.example/unidose/once"
	"larchfield.example/unidose/once/oncecli"
)

type nothing struct{}

type limits struct {
	Door struct {
		MaxKilos int `toml:"max_kilos"`
	} `toml:"door"`
}

// parcels shares no word with the pharmacy, and calls that many systems.
func parcels(systems int) *once.App[nothing] {
	app := &once.App[nothing]{
		Name:  "parcels",
		Words: once.Words{Tenant: "depot", Task: "shipment", Subject: "addressee", Submitter: "sending", Resolver: "clerk"},
		Run:   func(*once.Task, nothing) error { return nil },
		Config: once.Config{
			Ports:   []once.Port{{Key: "edi", Help: "where carriers reach it"}, {Key: "scanner"}, {Key: "scales"}},
			Standin: []once.StandinSetting{{Key: "vans", Default: 3}},
			Sections: &once.Sections[limits]{Check: func(l *limits) error {
				if l.Door.MaxKilos < 0 {
					return errors.New("door.max_kilos is negative")
				}
				return nil
			}},
		},
	}
	for i := range systems {
		app.Calls = append(app.Calls, once.NewCall[nothing, nothing](fmt.Sprint("carrier_", i)))
	}
	return app
}

func run(app *once.App[nothing], args ...string) (string, error) {
	var out strings.Builder
	root := oncecli.Root(app)
	root.SetArgs(args)
	root.SetOut(&out)
	root.SetErr(io.Discard)
	err := root.Execute()
	return out.String(), err
}

func mustRun(t *testing.T, app *once.App[nothing], args ...string) string {
	t.Helper()
	out, err := run(app, args...)
	if err != nil {
		t.Fatalf("%v: %v", args, err)
	}
	return out
}

func read(t *testing.T, path ...string) string {
	t.Helper()
	text, err := os.ReadFile(filepath.Join(path...))
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

var foreign = regexp.MustCompile(`(?i)unidose |hospital|patient|\bdose|\bdrug|cabinet|pharmac|\borders\b|an order|tenant|\{[a-z-]+\}`)

func TestTheHelpAndTheFilesAreInTheApplicationsOwnWords(t *testing.T) {
	app, dir := parcels(2), t.TempDir()
	mustRun(t, app, "init", dir)
	mustRun(t, app, "token", "issue", dir, "ann", "--depot", "d1", "--role", "sending,clerk", "--patience", "1ms")
	texts := map[string]string{
		"parcels.toml": read(t, dir, "parcels.toml"),
		"tokens.toml":  read(t, dir, "tokens.toml"),
		"token list":   mustRun(t, app, "token", "list", dir, "--json", "--patience", "1ms"),
		"nodes":        mustRun(t, app, "nodes", dir, "--json"),
	}
	var gather func(*cobra.Command)
	gather = func(cmd *cobra.Command) {
		texts["the help of "+cmd.CommandPath()] = cmd.Short + cmd.Long + cmd.UsageString()
		for _, child := range cmd.Commands() {
			gather(child)
		}
	}
	gather(oncecli.Root(app))
	for name, text := range texts {
		if words := foreign.FindAllString(text, -1); words != nil {
			t.Errorf("%s says %q", name, words)
		}
	}
	for name, want := range map[string]string{
		"parcels.toml": "[shipments]", "tokens.toml": "depots = ['d1']", "token list": `"roles":["sending","clerk"]`,
		"nodes": `"edi": "127.0.0.1:7491"`, "the help of parcels trail": "an addressee's shipments",
	} {
		if !strings.Contains(texts[name], want) {
			t.Errorf("%s lacks %s:\n%s", name, want, texts[name])
		}
	}
}

func TestAnApplicationsOwnSettingsAreCheckedAndKept(t *testing.T) {
	app, dir := parcels(1), t.TempDir()
	mustRun(t, app, "init", dir)
	written := read(t, dir, "parcels.toml")
	edit := func(pairs ...string) {
		if err := os.WriteFile(filepath.Join(dir, "parcels.toml"), []byte(strings.NewReplacer(pairs...).Replace(written)), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	for want, change := range map[string][]string{
		"door.max_kilos is negative":           {"max_kilos = 0", "max_kilos = -1"},
		"unknown setting door.max_kilo":        {"max_kilos", "max_kilo"},
		"unknown setting orders":               {"\n[shipments]", "\n[orders]"},
		"unknown setting cell.replica.mllp":    {"edi =", "mllp ="},
		"unknown setting system.standin.stock": {"vans =", "stock ="},
	} {
		edit(change...)
		if _, err := run(app, "nodes", dir); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}

	edit("max_kilos = 0", "max_kilos = 30", "vans = 3", "vans = 0")
	mustRun(t, app, "grow", dir) // It writes the file afresh.
	if again := read(t, dir, "parcels.toml"); !strings.Contains(again, "max_kilos = 30") || !strings.Contains(again, "vans = 0") {
		t.Errorf("a setting was lost:\n%s", again)
	}
}

// Loading a deployment refuses two nodes on one port.
func TestManySystemsFitInACellsPorts(t *testing.T) {
	for _, systems := range []int{1, 10, 11, 20, 21, 60} {
		dir := t.TempDir()
		mustRun(t, parcels(systems), "init", dir, "--standby", "--base-port", "9000")
		mustRun(t, parcels(systems), "nodes", dir)
		for _, address := range regexp.MustCompile(`127\.0\.0\.1:\d+`).FindAllString(read(t, dir, "parcels.toml"), -1) {
			if !strings.HasPrefix(address, "127.0.0.1:90") {
				t.Errorf("with %d systems, %s is outside the cell's block", systems, address)
			}
		}
	}
}
