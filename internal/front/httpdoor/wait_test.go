package httpdoor

import (
	"net/http"
	"strconv"
	"testing"
	"time"

	"larchfield.example/unidose/internal/front/service"
)

func preferring(header string) time.Duration {
	return PreferredWait(&http.Request{Header: http.Header{"Prefer": {header}}})
}

func TestPreferSetsTheWaitAndWhatCannotBeReadIsIgnored(t *testing.T) {
	for header, want := range map[string]time.Duration{
		"wait=0": 0, `respond-async, WAIT = "3"; x=y`: 3 * time.Second, "wait=1e99": maxWait,
		"": service.DefaultWait, "wait=-1": service.DefaultWait, "wait=NaN": service.DefaultWait, "await=1": service.DefaultWait,
	} {
		if got := preferring(header); got != want {
			t.Errorf("Prefer: %s gives %v, want %v", strconv.Quote(header), got, want)
		}
	}
}

func FuzzPrefer(f *testing.F) {
	f.Add(`handling=lenient, wait="1.5"; x`)
	f.Add("wait=Inf")
	f.Fuzz(func(t *testing.T, header string) {
		if wait := preferring(header); wait < 0 || wait > maxWait {
			t.Fatalf("Prefer: %q gives %v", header, wait)
		}
	})
}
