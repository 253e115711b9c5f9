package oncetest

import (
	"bytes"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/lab/serial"
	"larchfield.example/unidose/once"
)

var pinFlag = flag.Bool("once.pin", false, "have oncetest.Pin write down what the newest version of the rules does")

// Pin fails the test unless each version of the rules still does what it did when it was released. That is
// what lets a running cell go to a new build and back: see [once.App.Version].
//
// Run the test with -once.pin before each release. It writes testdata/NAME-vN.jsonl for the newest version, with a few
// hundred requests from generate, the stand-ins' replies, and all that the rules did with them. Keep those
// files. Unlike that of [Run], this generator should also make some requests that App.Check refuses.
//
// It can't see a change that none of those requests meets, or one to App.Parse or App.Recovery.
func Pin[R any](t testing.TB, app *once.App[R], generate func(Draw) R) {
	t.Helper()
	if *pinFlag {
		if err := writePins(app, generate); err != nil {
			t.Fatal(err)
		}
	}
	if err := checkPins(app); err != nil {
		t.Fatal(err)
	}
}

func pinFile(application *app.Definition) string {
	return filepath.Join("testdata", fmt.Sprintf("%s-v%d.jsonl", application.Name, application.Rules.Version()))
}

// declarations are the first line of a file. The tasks follow.
func declarations(application *app.Definition) (declared string) {
	for _, call := range application.Rules.Calls() {
		declared += fmt.Sprintf("%s (read-only: %t, deferrable: %t), ", call.Name, call.Harmless, call.Deferrable)
	}
	return fmt.Sprintf("the calls %sand the overridable reasons %v", declared, application.Overridable)
}

func writePins[R any](app *once.App[R], generate func(Draw) R) error {
	application := app.Definition()
	if err := checkStandins(application); err != nil {
		return err
	}
	var submissions []serial.Submission
	for at := range occasions(application) {
		request := generate(at)
		submissions = append(submissions, serial.Submission{Tenant: at.Tenant, ID: at.ID, Request: encode(&request), At: at.Now})
	}
	pinned, err := serial.Pin(application, submissions)
	var file bytes.Buffer
	lines := json.NewEncoder(&file)
	err = errors.Join(err, lines.Encode(declarations(application)))
	for _, task := range pinned {
		err = errors.Join(err, lines.Encode(task))
	}
	if err != nil {
		return err
	}
	return errors.Join(os.MkdirAll("testdata", 0o777), os.WriteFile(pinFile(application), file.Bytes(), 0o666))
}

func checkPins[R any](app *once.App[R]) error {
	all := app.Definition()
	for version := app.OldestVersion; version <= app.Version; version++ {
		advice := fmt.Sprintf("Keep the old behaviour for tasks of version %d", version)
		if version == app.Version {
			advice = "If that version has been released, make the change in a new one. If not, run the test with -once.pin"
		}
		switch err := checkPin[R](all.At(uint32(version))); {
		case errors.Is(err, fs.ErrNotExist):
			return fmt.Errorf("version %d is not pinned: run the test with -once.pin, on code whose App.Version is %[1]d: %w", version, err)
		case err != nil:
			return fmt.Errorf("at version %d, %w.\n%s", version, err, advice)
		}
	}
	return nil
}

func checkPin[R any](application *app.Definition) error {
	file, err := os.ReadFile(pinFile(application))
	if err != nil {
		return err
	}
	var declared string
	var pinned []serial.Pinned
	lines := json.NewDecoder(bytes.NewReader(file))
	for err = lines.Decode(&declared); err == nil && lines.More(); err = lines.Decode(&pinned[len(pinned)-1]) {
		pinned = append(pinned, serial.Pinned{})
	}
	if err != nil {
		return fmt.Errorf("%s can't be read: %w", pinFile(application), err)
	}
	if now := declarations(application); now != declared {
		return fmt.Errorf("the App had %s.\nNow it has %s", declared, now)
	}
	for _, task := range pinned {
		// The old build must be able to read all of a request that the new one has taken in.
		var request R
		if err := decode(task.Request, &request); err != nil || !bytes.Equal(encode(&request), task.Request) {
			return fmt.Errorf("the request %q is now stored as %q: tag a new field omitzero", task.Request, encode(&request))
		}
	}
	return serial.CheckPinned(application, pinned)
}
