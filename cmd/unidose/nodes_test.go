package main

import (
	"bytes"
	"encoding/json"
	"maps"
	"slices"
	"testing"

	"github.com/spf13/cobra"

	lab "larchfield.example/unidose/internal/lab/commands"
	"larchfield.example/unidose/once/oncecli"
	"larchfield.example/unidose/pharmacy/commands"
	"larchfield.example/unidose/pharmacy/doors"
)

func newRootCommand() *cobra.Command { return oncecli.Root(doors.App(), commands.Add, lab.Add) }

func TestNodesPrintsTheContractsFields(t *testing.T) {
	dir := t.TempDir()
	var out bytes.Buffer
	for _, args := range [][]string{
		{"init", dir, "--base-port", "9000", "--cells", "2", "--ordering", "total",
			"--outside", "cabinet=127.0.0.1:1,ordered,settle", "--outside", "billing=127.0.0.1:2"},
		{"nodes", dir, "--json"},
	} {
		out.Reset()
		root := newRootCommand()
		root.SetArgs(args)
		root.SetOut(&out)
		if err := root.Execute(); err != nil {
			t.Fatal(err)
		}
	}
	var listing struct {
		CA, Token string
		Nodes     []map[string]any
	}
	if err := json.Unmarshal(out.Bytes(), &listing); err != nil {
		t.Fatal(err)
	}
	if listing.CA == "" || listing.Token == "" || len(listing.Nodes) != 10+4+2 {
		t.Fatalf("want a CA, a token, 10 replicas, 4 shims and 2 stand-ins, got %s", &out)
	}
	for _, node := range listing.Nodes {
		want := []string{"command", "data", "name", "role", "system"}
		if node["role"] == "replica" {
			want = []string{"cell", "command", "data", "mllp", "name", "role", "url", "zone"}
		}
		if got := slices.Sorted(maps.Keys(node)); !slices.Equal(got, want) {
			t.Errorf("%s has the fields %v, want %v", node["name"], got, want)
		}
	}
}
