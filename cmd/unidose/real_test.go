package main

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"larchfield.example/unidose/internal/ops/cluster"
)

func errorOf(args ...string) string {
	root := newRootCommand()
	root.SetArgs(args)
	root.SetOut(new(strings.Builder))
	root.SetErr(new(strings.Builder))
	if err := root.Execute(); err != nil {
		return err.Error()
	}
	return ""
}

func initWith(dir string, flags ...string) string {
	args := []string{"init", dir}
	for _, flag := range flags {
		if !strings.HasPrefix(flag, "--") {
			flag = "--outside=" + flag
		}
		args = append(args, flag)
	}
	return errorOf(args...)
}

const realCabinet = "cabinet=127.0.0.1:1,real"

var otherStandins = []string{"formulary=standin", "billing=standin", "register=standin"}

func TestInitMixesARealSystemOnlyWithStandinsThatAreAskedFor(t *testing.T) {
	for _, c := range []struct {
		flags []string
		want  string
	}{
		{[]string{"cabinet=127.0.0.1:1"}, ""},
		{[]string{realCabinet}, "--outside formulary=standin --outside billing=standin --outside register=standin"},
		{[]string{"cabinet=cabinets.example:1,tls", "formulary=standin", "billing=127.0.0.1:2"}, "with --outside register=standin"},
		{append([]string{realCabinet}, otherStandins...), ""},
		{append([]string{"cabinet/east=127.0.0.1:1,real,for=h001", "cabinet/ward=standin,for=h002", "cabinet=standin"}, otherStandins...), ""},
		{[]string{"billing=127.0.0.1:1,real", "formulary=standin", "register=standin", "--cabinets=2"}, ""},
		{[]string{"cabinet=standin", "--cabinets=2"}, ""},
		{[]string{"cabinet=standin,real"}, "takes no word"},
		{[]string{"cabinet=standin", realCabinet}, "given twice"},
	} {
		dir := filepath.Join(t.TempDir(), "run")
		got := initWith(dir, c.flags...)
		if !strings.Contains(got, c.want) || (got == "") != (c.want == "") {
			t.Errorf("%q got %q, want %q", c.flags, got, c.want)
		}
		if _, err := os.Stat(dir); got != "" && err == nil {
			t.Errorf("%q was refused, and left a folder", c.flags)
		}
	}
}

// No node runs, so a command that is let through fails for that.
func TestNoMadeUpOrderGoesToARealSystemUnasked(t *testing.T) {
	const refusal = "nothing was sent"
	order := []string{"order", "--hospital=h1", "--patient=p1", "--drug=d1", "--patience=1ns"}
	load := []string{"load", "--rate=1", "--duration=1ms", "--patience=1ns"}
	submit := []string{"submit", "--hospital=h1", "--patience=1ns", "{}"}
	cabinet, billing, simulated := t.TempDir(), t.TempDir(), t.TempDir()
	basePort, release, err := cluster.ReservePorts(1)
	if err != nil {
		t.Fatal(err)
	}
	defer release()
	unusedPorts := "--base-port=" + strconv.Itoa(basePort)
	if got := initWith(cabinet, append([]string{unusedPorts, realCabinet}, otherStandins...)...) + initWith(simulated, unusedPorts) +
		initWith(billing, unusedPorts, "billing=127.0.0.1:1,real", "formulary=standin", "cabinet=standin", "register=standin"); got != "" {
		t.Fatal(got)
	}
	for _, c := range []struct {
		dir            string
		command, flags []string
		want           string
	}{
		{cabinet, order, nil, "--cabinet and --order-id"},
		{cabinet, order, []string{"--cabinet=c1"}, "give --order-id,"},
		{cabinet, order, []string{"--order-id=o1"}, "give --cabinet,"},
		{cabinet, order, []string{"--cabinet=c1", "--order-id=o1"}, ""},
		{billing, order, nil, ""},
		{billing, submit, nil, "--id"},
		{billing, submit, []string{"--id=o1"}, ""},
		{billing, load, nil, "--perform"},
		{billing, load, []string{"--perform"}, ""},
		{billing, load, []string{"--write-trace", filepath.Join(billing, "trace")}, ""},
		{simulated, load, nil, ""},
		{simulated, submit, nil, ""},
	} {
		args := slices.Concat(c.command[:1], []string{c.dir}, c.command[1:], c.flags)
		if got := errorOf(args...); strings.Contains(got, refusal) != (c.want != "") || !strings.Contains(got, c.want) {
			t.Errorf("%q got %q, want %q", args, got, c.want)
		}
	}
}
