package once_test

import (
	"os"
	"os/exec"
	"testing"
	"time"

	"larchfield.example/unidose/once"
)

func TestTheMachinesTimeZoneDoesNotReachTheRules(t *testing.T) {
	const zone = "Europe/Berlin"
	if os.Getenv("TZ") != zone {
		again := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		again.Env = append(os.Environ(), "TZ="+zone)
		if output, err := again.CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, output)
		}
		return
	}
	type dated struct{ At time.Time }
	c := start(t, once.App[dated]{Run: func(t *once.Task, r dated) error {
		t.Note("due", r.At.AddDate(0, 6, 0).UTC())
		t.Note("hour", time.Unix(r.At.Unix(), 0).Hour())
		return nil
	}})
	c.submit("1", dated{time.Date(2027, 1, 4, 9, 0, 0, 0, time.FixedZone("", 3600))})
	c.wantNotes("1", `"due":"2027-07-04T08:00:00Z","hour":8`)
}
