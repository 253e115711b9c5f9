package main

import (
	"io"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"larchfield.example/unidose/internal/setup/layout"
	"larchfield.example/unidose/pharmacy"
)

func TestTheShellIsOfferedNodesSystemsAndCells(t *testing.T) {
	dir := t.TempDir()
	if _, err := layout.Init(pharmacy.Definition, dir, layout.Options{}); err != nil {
		t.Fatal(err)
	}
	for typed, want := range map[string]string{
		"replica DIR":         "a1 a2 a3 a4 a5",
		"replica DIR a1":      "",
		"replica nowhere":     "",
		"vouch DIR a2 a4":     "a1 a3 a5",
		"shim DIR":            "shim-formulary shim-cabinet shim-billing shim-register",
		"doubts DIR --system": "formulary cabinet billing register",
		"move DIR h017":       "a",
		"export DIR --cell":   "a",
		"token revoke DIR":    "operator",
	} {
		var out strings.Builder
		root := newRootCommand()
		root.SetOut(&out)
		root.SetErr(io.Discard)
		root.SetArgs(append(strings.Fields(cobra.ShellCompRequestCmd+" "+strings.Replace(typed, "DIR", dir, 1)), ""))
		err := root.Execute()
		offered, _, _ := strings.Cut(out.String(), ":")
		if got := strings.Join(strings.Fields(offered), " "); got != want || err != nil {
			t.Errorf("after %q: offered %q (%v), want %q", typed, got, err, want)
		}
	}
}

func TestEveryCommandHasAnExampleWithItsOwnFlags(t *testing.T) {
	var check func(cmd *cobra.Command)
	check = func(cmd *cobra.Command) {
		if !strings.Contains(cmd.Example, cmd.CommandPath()) {
			t.Errorf("%s has no example", cmd.CommandPath())
		}
		for line := range strings.Lines(cmd.Example) {
			rest, own := strings.CutPrefix(strings.TrimSpace(line), cmd.CommandPath()+" ")
			rest, _, _ = strings.Cut(rest, "|")
			for word := range strings.FieldsSeq(rest) {
				flag, isFlag := strings.CutPrefix(word, "--")
				if flag, _, _ = strings.Cut(flag, "="); own && isFlag && !cmd.HasSubCommands() && cmd.Flag(flag) == nil {
					t.Errorf("an example of %s has the unknown flag %s", cmd.CommandPath(), word)
				}
			}
		}
		if cmd.Name() != "completion" { // Cobra's help for each shell has its own.
			for _, child := range cmd.Commands() {
				check(child)
			}
		}
	}
	check(newRootCommand())
}
