package commands

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"larchfield.example/unidose/once/oncecli"
	"larchfield.example/unidose/pharmacy/doors"
)

func run(args ...string) (string, error) {
	var out strings.Builder
	root := oncecli.Root(doors.App(), Add)
	root.SetArgs(args)
	root.SetOut(&out)
	root.SetErr(io.Discard)
	err := root.Execute()
	return out.String(), err
}

const (
	head       = "MSH|^~\\&|cpoe|h1|||202701040830+0000||RDE^O11|1|P|2.5.1\nPID|1||p1\nPV1|1|I|c1\n"
	prescribed = head + "ORC|NW|rx1|||||||202701040830\nRXE|^Q6H^X4|d1||||||||2\n"
	taken      = head + "ORC|CH|o1||||||rx1|202701040830|n17\nRXE||d1||||||||2\n"
	resource   = `{"resourceType":"MedicationRequest","status":"active","intent":"order","identifier":[{"value":"rx2"}],"subject":{"reference":"Patient/p1"},
"meta":{"lastUpdated":"2027-01-04T08:30:00Z"},"medicationCodeableConcept":{"coding":[{"code":"d1"}]},
"dispenseRequest":{"quantity":{"value":1},"dispenseInterval":{"value":4,"code":"h"}}}`
)

func TestCheckSaysWhatEachMessageWouldDoWithNoCell(t *testing.T) {
	dir, file := t.TempDir(), filepath.Join(t.TempDir(), "feed")
	if _, err := run("init", dir); err != nil {
		t.Fatal(err)
	}
	write := func(path, text string, flag int) {
		f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|flag, 0o600)
		if err != nil {
			t.Fatal(err)
		}
		defer f.Close()
		if _, err := f.WriteString(text); err != nil {
			t.Fatal(err)
		}
	}
	check := func(text, wantError string, flags []string, phrases ...string) {
		t.Helper()
		write(file, text, os.O_TRUNC)
		out, err := run(append([]string{"check", dir, file}, flags...)...)
		if (err == nil) != (wantError == "") || err != nil && !strings.Contains(err.Error(), wantError) {
			t.Errorf("got %v, want %q\n%s", err, wantError, out)
		}
		for _, phrase := range phrases {
			if !strings.Contains(out, phrase) {
				t.Errorf("it does not say %q:\n%s", phrase, out)
			}
		}
	}
	check(prescribed, "1 of 1", nil, "RXE-1.2", "RXE-1.3")
	check(resource, "1 of 1", nil, "authoredOn", "performer", "dispenseInterval")

	write(filepath.Join(dir, "unidose.toml"), "[[vocabulary]]\nhospitals = ['h1']\nprofile = true\nschedules = {Q6H = {every = '6h', early = '2h'}}\n", os.O_APPEND)
	if _, err := run("grow", dir); err != nil { // It writes the file afresh.
		t.Fatal(err)
	}
	check("\v"+prescribed+"\x1c\r\v"+taken+"\x1c\r\n\n"+head+"ORC|DC|rx1", "", nil,
		`message 1, "rx1" at "h1": would prescribe up to 2 of d1 a dose for patient p1`, "every 6h0m0s or up to 2h0m0s sooner, 4 in all",
		`message 2, "o1" at "h1": would order 2 of d1 for patient p1 from cabinet c1`, `under prescription rx1, taken by "n17"`, "would stop the prescription")
	check(head+"ORC|DC|o1||||||rx1", "", nil, "would cancel the order, and stop the prescription with that id if no order has it")
	check(strings.Replace(taken, "|P|", "|T|", 1), "", nil, "a test, which the door refuses")
	check(resource+"\n"+resource+"\n{", "1 of 3", []string{"--json"}, `"every_s":14400`, "one JSON object")
	check("not a message", "1 of 1", nil, "refused")
	check("\n", "no message", nil)

	write(filepath.Join(dir, "unidose.toml"), "[[vocabulary]]\nhospitals = ['h2']\n", os.O_APPEND)
	check(resource, "--hospital", nil)
	check(resource, "", []string{"--hospital", "h1"}, "would prescribe")
}

func TestCheckReadsFilesThatWereJoinedAndNamesAnEncoding(t *testing.T) {
	dir, file := t.TempDir(), filepath.Join(t.TempDir(), "feed")
	if _, err := run("init", dir); err != nil {
		t.Fatal(err)
	}
	for text, want := range map[string]string{
		"\ufeff" + prescribed + "\ufeff" + taken: "message 2", "\ufeff" + resource + "\ufeff" + resource: "message 2", "\xff\xfeM\x00S\x00H\x00": "UTF-16", "{\x00}\x00": "UTF-16",
	} {
		if err := os.WriteFile(file, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		if out, err := run("check", dir, file); !strings.Contains(fmt.Sprint(out, err), want) {
			t.Errorf("%q gave %s %v", text, out, err)
		}
	}
}
