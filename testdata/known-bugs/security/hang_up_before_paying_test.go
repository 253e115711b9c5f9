// Copy to: pharmacy/fhir

package fhir

import (
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/front/host"
	"larchfield.example/unidose/internal/node/gate"
	"larchfield.example/unidose/internal/node/gate/gatetest"
	"larchfield.example/unidose/internal/setup/access"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/pharmacy"
)

// The connection ends while its body waits at the throttle, as an HTTP/2 connection does when its client hangs up.
// This cell takes no notice of a context, so an admission shows that the body was read.
func TestABodyOfVeryManyPartsIsNotReadUnpaidWhenItsSenderHangsUp(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // for a small allowance
	body := adding(active, `"note":[`+strings.Repeat("{},", 21_000)+"{}]").body()
	send := func(patience time.Duration) (took time.Duration, read bool) {
		synctest.Test(t, func(t *testing.T) {
			c, began := &cell{Cell: et.New(t), t: t, conn: gatetest.Member(t)}, time.Now()
			defer time.AfterFunc(patience, func() { gate.From(c.conn).Close() }).Stop()
			dir := t.TempDir()
			if err := access.Init(pharmacy.Definition, dir); err != nil {
				t.Fatal(err)
			}
			token, _ := access.Token(dir)
			keeper, _ := access.Load(pharmacy.Definition, dir)
			h, err := host.New(c.Deployment(), config.Replica{}, c, keeper)
			if err != nil {
				t.Fatal(err)
			}
			request := httptest.NewRequestWithContext(c.conn, http.MethodPost, Path+et.Hospital+"/MedicationRequest", strings.NewReader(body))
			request.Header = http.Header{"Authorization": {"Bearer " + token}, "Content-Type": {mediaType}}
			h.HTTP[0].ServeHTTP(httptest.NewRecorder(), request)
			took, read = time.Since(began), c.LastAdmission() == 1
		})
		return took, read
	}
	price, _ := send(time.Hour)
	if paid, read := send(time.Millisecond); read && paid < price {
		t.Errorf("the body was read after %v, where a sender that stays waits for %v", paid, price)
	}
}
