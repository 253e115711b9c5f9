//go:build interop

package interop

import (
	"encoding/pem"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"larchfield.example/unidose/client"
	"larchfield.example/unidose/once/er7"
	"larchfield.example/unidose/once/mllp"
)

type pushed struct {
	id   string
	text []byte
}

// forwarded runs the command until the receiver has had that many events, and kills it once on the way.
func (s *cell) forwarded(t *testing.T, from <-chan pushed, count int, flags ...string) map[string][]byte {
	all := map[string][]byte{}
	for _, until := range []int{1, count} {
		ctx := patient(t)
		command := exec.CommandContext(ctx, binary, append([]string{"forward", s.deployment.Dir, "--hospital", fhirHospital}, flags...)...)
		command.Stderr = t.Output()
		must(t, command.Start())
		for len(all) < until && ctx.Err() == nil {
			select {
			case event := <-from:
				all[event.id] = event.text
			case <-ctx.Done():
			}
		}
		must(t, command.Process.Kill())
		_ = command.Wait() // It was killed.
	}
	if len(all) != count {
		t.Fatalf("the receiver had %d events, want %d", len(all), count)
	}
	return all
}

func (s *cell) forwardedToFHIR(t *testing.T, count int) map[string][]byte {
	events := make(chan pushed, 100)
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if text, err := io.ReadAll(r.Body); err == nil {
			w.Header().Set("Location", r.URL.Path+"/_history/1")
			events <- pushed{path.Base(r.URL.Path), text}
		}
	}))
	defer server.Close()
	authority := filepath.Join(t.TempDir(), "ca.pem")
	must(t, os.WriteFile(authority, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
	return s.forwarded(t, events, count, "--to", server.URL+"/fhir", "--to-ca", authority)
}

// forwardedToHL7 returns a line for each event, with what HAPI reads in its message.
func (s *cell) forwardedToHL7(t *testing.T, events []client.Event) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer listener.Close()
	received := make(chan pushed, 100)
	go func() { // It refuses its first message, and hangs up after each.
		for code := er7.AR; ; code = er7.AA {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			text, _ := mllp.NewReader(conn, 1<<20).Next()
			if message, err := er7.Parse(text); err == nil {
				if _, _ = conn.Write(mllp.Append(nil, er7.Acknowledge(message.Header(), code, ""))); code == er7.AA {
					received <- pushed{message.Header().Field(10), text}
				}
			}
			conn.Close()
		}
	}()
	messages := s.forwarded(t, received, len(events), "--to", "mllp://"+listener.Addr().String())
	dir, args := t.TempDir(), []string{"--class-path", tools + "/jars/*", "testdata/ParseDispenses.java"}
	for _, event := range events {
		must(t, os.WriteFile(filepath.Join(dir, event.ID), messages[event.ID], 0o600))
		args = append(args, filepath.Join(dir, event.ID))
	}
	return run(t, "java", args...)
}

func TestHAPIReadsEveryKindOfEventThatIsForwarded(t *testing.T) {
	s := startCell(t, slackTiming)
	place := func(id, drug string, quantity int) {
		_, err := s.client.Place(patient(t), client.Order{
			Hospital: fhirHospital, OrderID: id, Patient: "p_1", Cabinet: "c1", Drug: drug, Quantity: quantity, OrderedAt: time.Now(),
		})
		must(t, err)
	}
	const orders = "/v1/hospitals/" + fhirHospital + "/orders/"
	why := object{"why": "the prescriber says so"}
	place("given", "d0005", 4)
	place("excess", "d0005", 1)
	must(t, s.client.Do(patient(t), "PUT", orders+"excess/override", why, nil))
	must(t, s.client.Do(patient(t), "PUT", orders+"stopped/cancellation", why, nil))
	place("stopped", "d0003", 1)
	twice := []object{{"ref": "x", "released": true, "remaining": 1}, {"ref": "y", "released": true, "remaining": 0}}
	must(t, s.client.Do(patient(t), "POST", orders+"given/evidence", object{"call": "a:1:" + fhirHospital + ":given:cabinet:1", "replies": twice}, nil))
	page, err := s.client.Events(patient(t), fhirHospital, client.EventQuery{})
	must(t, err)

	t.Run("HL7", func(t *testing.T) {
		const want = "given RE p_1 d0005 4\nexcess UA p_1 d0005 0\nexcess RE p_1 d0005 1\nstopped OC p_1 d0003 0\ngiven SC p_1 d0005 0\ngiven RE p_1 d0005 4\n"
		if got := s.forwardedToHL7(t, page.Events); got != want {
			t.Errorf("HAPI read\n%swant\n%s", got, want)
		}
	})

	t.Run("FHIR", func(t *testing.T) {
		resources := s.forwardedToFHIR(t, len(page.Events))
		findings := validateWithHAPI(t, resources)
		for _, event := range page.Events {
			if found := findings[event.ID]; strings.Contains(found, "ERROR ") || strings.Contains(found, "FATAL ") || !strings.HasSuffix(found, "CHECKED\n") {
				t.Errorf("%s\n%s", resources[event.ID], found)
			}
		}
	})
}
