package client

import (
	"errors"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
)

func TestOverrideWaitsForTheNewOrdersFinalRecord(t *testing.T) {
	var sent atomic.Int32
	c, _ := connect(t, func(w http.ResponseWriter, r *http.Request) {
		if body, _ := io.ReadAll(r.Body); r.Method != http.MethodPut || r.RequestURI != "/v1/hospitals/h1/orders/o1/override" || string(body) != `{"why":"sepsis"}` {
			t.Errorf("it sent %s %s %s", r.Method, r.RequestURI, body)
		}
		if sent.Add(1) == 1 {
			w.WriteHeader(http.StatusAccepted)
			io.WriteString(w, `{"state":"pending"}`)
			return
		}
		io.WriteString(w, `{"order_id":"o1~o","state":"dispensed","overrides":"o1","override":{"by":"rph"}}`)
	})
	if got, err := c.Override(t.Context(), "h1", "o1", "sepsis"); err != nil || got.State != Dispensed || got.Override.By != "rph" {
		t.Errorf("it returned %+v and %v", got, err)
	}
	_, err := answering(t, http.StatusConflict, `{"detail":"cancelled"}`).Override(t.Context(), "h1", "o1", "sepsis")
	if problem, ok := errors.AsType[*Problem](err); !ok || problem.Status != http.StatusConflict {
		t.Errorf("a 409 gave %v", err)
	}
}
