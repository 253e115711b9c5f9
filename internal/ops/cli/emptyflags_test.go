package cli_test

import (
	"io"
	"testing"

	"larchfield.example/unidose/internal/ops/cli"
	"larchfield.example/unidose/pharmacy"
)

func TestAnEmptyFlagIsNotTakenForAnAbsentOne(t *testing.T) {
	for command, flag := range map[string]string{"trail": "--patient", "refusals": "--hospital", "doubts": "--system", "incidents": "--token-file"} {
		root := (&cli.Program{App: pharmacy.Definition}).Root()
		root.SetOut(io.Discard)
		root.SetErr(io.Discard)
		root.SetArgs([]string{command, t.TempDir(), flag, ""})
		if err := root.Execute(); err == nil || err.Error() != flag+" must not be empty" {
			t.Errorf("%s with an empty %s gave %v", command, flag, err)
		}
	}
}
