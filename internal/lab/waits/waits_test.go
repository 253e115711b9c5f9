package waits

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"larchfield.example/unidose/internal/lab/history"
)

func file(t *testing.T, lines ...string) string {
	path := filepath.Join(t.TempDir(), "lines.jsonl")
	if err := os.WriteFile(path, []byte(strings.Join(lines, "\n")+"\n"), 0o644); err != nil {
		t.Fatal(err)
	}
	return path
}

// attempt is sent 1 ms late.
func attempt(id string, dueMS, endMS, status int, body string) string {
	return fmt.Sprintf(`{"op":"order","request":{"hospital":"h","order_id":%q},"due_us":%d,"start_us":%d,"end_us":%d,"http":%d,"body":%s}`,
		id, dueMS*1000, dueMS*1000+1000, endMS*1000, status, body)
}

const dispensed = `{"state":"dispensed","replies":{"formulary":{"ref":"f"},"cabinet":{"ref":"c"},"billing":{"ref":"b"},"register":{"ref":"r"}}}`

// logs give the dispensed record a floor of 20 + 30 + max(40, 50) ms.
func logs(t *testing.T) map[string]string {
	action := func(ref string, ms int) string { return fmt.Sprintf(`{"reply":{"ref":%q},"latency_ms":%d}`, ref, ms) }
	return map[string]string{
		"formulary": file(t, action("other", 199), action("f", 20)), "cabinet": file(t, `{"call":"x","void":true}`, action("c", 30)),
		"billing": file(t, action("b", 40)), "register": file(t, action("r", 50)),
	}
}

func oneEach(logs map[string]string) map[string][]string {
	lists := map[string][]string{}
	for system, path := range logs {
		lists[system] = []string{path}
	}
	return lists
}

func measure(t *testing.T, logs map[string]string, attempts ...string) *Report {
	t.Helper()
	report, err := Measure(file(t, attempts...), oneEach(logs), nil)
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func TestWaitRunsFromFirstDueToFirstAcknowledgment(t *testing.T) {
	r := measure(t, logs(t),
		attempt("a", 0, 2, 503, "null"), attempt("a", 0, 3, 0, "null"), attempt("a", 0, 4, 429, "null"),
		attempt("a", 50, 300, 200, dispensed), attempt("a", 0, 107, 200, dispensed))
	if r.Orders != 1 || r.Wait.Max != 107 || r.Floor.Max != 100 || r.Added.Max != 7 || r.SendLag.Max != 1 ||
		r.Overloaded != 1 || r.Unavailable != 1 || r.Unanswered != 1 || r.Unlogged != 0 {
		t.Error(r)
	}
}

func TestOrdersThatWereNotAcknowledgedAreInfinitelySlow(t *testing.T) {
	r := measure(t, logs(t),
		attempt("failed", 0, 5, 424, `{"order":{"state":"failed","reason":"deadline"}}`),
		attempt("pending", 0, 5, 202, `{"state":"pending"}`), attempt("bad", 0, 5, 422, "{}"),
		attempt("rejected", 1990, 2015, 200, `{"state":"rejected","reason":"dose_limit","replies":{"formulary":{"ref":"f"}}}`))
	if got := listCounts(r.States) + "; " + listCounts(r.Reasons); got != "1 failed, 1 invalid, 1 rejected, 1 unfinished; 1 deadline, 1 dose_limit" {
		t.Error(got)
	}
	s := r.Series
	if r.Added.P50 != infinite || len(s) != 3 || s[0].Due != 3 || s[0].Wait.P50 != infinite || s[1].Added.Max != 5 || s[2].Acknowledged != 1 {
		t.Errorf("%v%+v", r, s)
	}
	var reread Report
	if text, err := json.Marshal(r); err != nil || json.Unmarshal(text, &reread) != nil || !reflect.DeepEqual(r, &reread) {
		t.Errorf("the report does not survive JSON: %s, %v", text, err)
	}
}

func TestMissingEvidenceIsSaidPlainly(t *testing.T) {
	partial := logs(t)
	partial["cabinet"] = file(t, `{}`)
	r := measure(t, partial, attempt("a", 0, 107, 200, dispensed))
	if r.Unlogged != 1 || r.Added.Max != 37 || !strings.Contains(r.String(), "overstated") {
		t.Error(r)
	}
	partial["cabinet"] += ".gone"
	delete(partial, "register")
	r = measure(t, partial, attempt("a", 0, 107, 200, dispensed))
	if r.Added != nil || r.Wait.Max != 107 || !strings.Contains(r.String(), "logs of cabinet, register are not at hand") {
		t.Error(r)
	}
}

func TestSomeOrdersCanBeLeftOut(t *testing.T) {
	path := file(t, attempt("a", 0, 107, 200, dispensed), attempt("hot", 0, 900, 200, dispensed))
	r, err := Measure(path, oneEach(logs(t)), func(r history.Request) bool { return r.OrderID != "hot" })
	if err != nil || r.Wait.Max != 107 {
		t.Error(r, err)
	}
}

func TestQuantilesAreByNearestRank(t *testing.T) {
	var waits []Millis
	for i := range 2000 {
		waits = append(waits, Millis(2000-i))
	}
	if got := *quantilesOf(waits); got != (Quantiles{1000, 1980, 1998, 2000}) {
		t.Error(got)
	}
}

func FuzzMeasure(f *testing.F) {
	f.Add(attempt("a", 0, 107, 200, dispensed)+"\n"+attempt("b", -5, 1e15, 424, "7"), `{"reply":{"ref":"f"},"latency_ms":3}`)
	f.Add(attempt("a", -9e15, 0, 0, "7")+"\n"+attempt("b", 9e15, 0, 200, dispensed), `{}`)
	f.Fuzz(func(t *testing.T, attempts, actions string) {
		log := file(t, actions)
		r, err := Measure(file(t, attempts), map[string][]string{"formulary": {log}, "cabinet": {log}, "billing": {log}, "register": {log}}, nil)
		if err != nil {
			return
		}
		due := 0
		for _, second := range r.Series {
			due += second.Due
		}
		if _, err := json.Marshal(r); err != nil || due != r.Orders {
			t.Errorf("%v%d due in the series, %v", r, due, err)
		}
	})
}
