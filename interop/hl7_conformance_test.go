//go:build interop

package interop

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/keys"
	"larchfield.example/unidose/pharmacy/settings"
)

func hl7Time(at time.Time) string { return at.Format("20060102150405.000-0700") }

// began is the date of the orders that are made afresh for each sending.
var began = time.Now().Truncate(time.Second)

// rde is an order for two of a listed drug, for a patient of its own.
func (s *cell) rde(id string) string {
	return fmt.Sprintf("MSH|^~\\&|cpoe|%s|unidose||%s|%s|RDE^O11|1|P|2.5.1\rPID|1||p-%[4]s\rPV1|1|I|c1\rORC|NW|%[4]s|||||||%[5]s\rRXE||d0003||||||||2\r",
		fhirHospital, hl7Time(time.Now()), s.token, id, hl7Time(began))
}

// ackOf sends a message on a connection of its own, until it gets a code other than
// "send it again", or the one that is wanted. It may be called from any goroutine.
func (s *cell) ackOf(t *testing.T, message, want string) (ack string) {
	trust, err := keys.Trusting(s.deployment.Dir)
	if err != nil {
		t.Error(err)
	}
	for ctx := patient(t); ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		sender := &hl7Sender{cell: s, trust: trust}
		ack = string(sender.exchange(message))
		sender.hangUp()
		if again := ack == "" || strings.Contains(ack, "MSA|AR"); !again || strings.Contains(ack, "MSA|"+want) {
			break
		}
	}
	return ack
}

func TestHAPIParsesEveryKindOfHL7ACKInEveryVersion(t *testing.T) {
	s := startCell(t, slackTiming, func(d *config.Deployment) {
		d.Sections.(*settings.Tables).Sites = []settings.Site{{Facility: settings.AnyFacility, ReadsOutcomes: true}}
	})
	type kind struct {
		name, code string
		edits      []string
	}
	dir, wanted, files := t.TempDir(), []string{}, []string{}
	collect := func(kinds ...kind) {
		var sending sync.WaitGroup
		for _, version := range []string{"2.3", "2.3.1", "2.4", "2.5", "2.5.1", "2.6", "2.7", "2.8", "2.8.1"} {
			for _, k := range kinds {
				name := k.name + "-" + version
				message := strings.Replace(strings.NewReplacer(k.edits...).Replace(s.rde(name)), "|P|2.5.1", "|P|"+version, 1)
				wanted, files = append(wanted, fmt.Sprintln(name, version, k.code)), append(files, filepath.Join(dir, name))
				sending.Go(func() {
					if err := os.WriteFile(filepath.Join(dir, name), []byte(s.ackOf(t, message, k.code)), 0o600); err != nil {
						t.Error(err)
					}
				})
			}
		}
		sending.Wait()
	}
	const usual, enhanced = "|P|2.5.1", "|P|2.5.1|||AL|NE"
	collect(
		kind{"dispensed", "AA", nil},
		kind{"rejected", "AE", []string{"d0003", "d0099"}},
		kind{"unit", "AE", []string{"|2\r", "|2|mg\r"}},
		kind{"undated", "AE", []string{"|||||||" + hl7Time(began), ""}},
		kind{"two-errors", "AE", []string{"|2\r", "|2\rORC|NW|a\\F\\b|||||||" + hl7Time(began) + "\rRXE||d0003||||||||2\r"}},
		kind{"not-due", "AE", []string{"|2\r", "|2\rTQ1|1||||||" + hl7Time(time.Now().Add(time.Hour)) + "\r"}},
		kind{"type", "AE", []string{"RDE^O11", "ADT^A01"}},
		kind{"token", "AR", []string{s.token, "guess"}},
		kind{"too-long", "AE", []string{"|2\r", "|2\rNTE|" + strings.Repeat("x", 256<<10)}},
		kind{"stored", "CA", []string{usual, enhanced}},
		kind{"enhanced-type", "CR", []string{usual, enhanced, "RDE^O11", "ADT^A01"}},
		kind{"not-stored", "CE", []string{usual, enhanced, "|NW|", "|HD|"}},
	)
	for _, replica := range s.replicas()[config.CellSize/2:] {
		must(t, s.Kill(replica.Name))
	}
	collect(kind{"no-majority", "AR", nil}, kind{"enhanced-no-majority", "AR", []string{usual, enhanced}})

	// A parser that took this, the MSA-3 that we once filled in, would prove nothing.
	planted := filepath.Join(dir, "planted")
	must(t, os.WriteFile(planted, []byte("MSH|^~\\&|||||20270104083000||ACK^O11^ACK|1|P|2.7\rMSA|AE|1|taken\r"), 0o600))
	got := run(t, "java", append([]string{"--class-path", tools + "/jars/*", "testdata/ParseAcks.java", planted}, files...)...)
	for _, line := range append(wanted, "planted REFUSED") {
		if !strings.Contains("\n"+got, "\n"+line) {
			t.Errorf("HAPI did not print %q", line)
		}
	}
	if t.Failed() {
		t.Log(got)
	}
}
