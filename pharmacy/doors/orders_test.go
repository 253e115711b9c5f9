package doors

import (
	"bytes"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"larchfield.example/unidose/internal/front/api"
	"larchfield.example/unidose/internal/front/host"
	"larchfield.example/unidose/internal/node/trail"
	"larchfield.example/unidose/internal/setup/access"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/pharmacy"
)

// referenceOrder reads a body with the standard library. It reports false for one
// that is not an object, names a field twice, or has one that is unknown or of the wrong kind.
func referenceOrder(body []byte) (order pharmacy.Order, ok bool) {
	order = pharmacy.Order{Hospital: "h1", OrderID: "o1"}
	decoder := json.NewDecoder(bytes.NewReader(body))
	if open, _ := decoder.Token(); open != json.Delim('{') || !json.Valid(body) {
		return order, false
	}
	texts := map[string]*string{
		"hospital": &order.Hospital, "order_id": &order.OrderID,
		"patient": &order.Patient, "cabinet": &order.Cabinet, "drug": &order.Drug, "ordered_at": &order.OrderedAt,
	}
	for seen := map[json.Token]bool{}; decoder.More(); {
		name, _ := decoder.Token()
		var value json.RawMessage
		if decoder.Decode(&value) != nil || seen[name] {
			return order, false
		}
		seen[name] = true
		if texts[name.(string)] == nil && name != "quantity" {
			return order, false
		}
		if text := texts[name.(string)]; text != nil && (value[0] != '"' || json.Unmarshal(value, text) != nil) {
			return order, false
		}
		if name == "quantity" && json.Unmarshal(value, &order.Quantity) != nil {
			return order, false
		}
	}
	return order, order.Hospital == "h1" && order.OrderID == "o1"
}

const fields = `"patient":"p1","cabinet":"c1","drug":"d0003","quantity":2,"ordered_at":"2027-01-04T08:30:00Z"`

// noReplica can only note a refusal.
type noReplica struct{ api.Node }

func (n noReplica) Trail() *trail.Recorder { return trail.NewRecorder("a1", n) }

func (noReplica) NowMS() int64 { return 0 }

// newDoor returns the JSON door with no replica behind it, and a token that allows everything.
func newDoor(t *testing.T) (door http.Handler, token string) {
	dir := t.TempDir()
	initErr := access.Init(pharmacy.Definition, dir)
	token, tokenErr := access.Token(dir)
	keeper, loadErr := access.Load(pharmacy.Definition, dir)
	h, err := host.New(&config.Deployment{App: pharmacy.Definition}, config.Replica{}, noReplica{}, keeper)
	if err := errors.Join(initErr, tokenErr, loadErr, err); err != nil {
		t.Fatal(err)
	}
	return api.New("a", nil, h), token
}

// The door has no replica behind it, so a request that got past it would panic.
func TestWhateverIsNotAFieldOfAnOrderIsRefusedByName(t *testing.T) {
	door, token := newDoor(t)
	good := "{" + fields + "}"
	edit := func(old, new string) string { return strings.Replace(good, old, new, 1) }
	for _, c := range []struct{ query, body, named string }{
		{"", edit("{", `{"unit":"mg",`), "unit"},
		{"", edit("{", `{"timing":{"every":"8h"},`), "timing"},
		{"", edit("{", `{"hold":null,`), "hold"},
		{"", edit("{", `{"Quantity":20,`), "Quantity"},
		{"", edit("{", `{"namespace":"ehr",`), "namespace"},
		{"", edit("{", `{"quantity":20,`), "quantity is given twice"},
		{"", edit("{", `{"quantit\u0079":20,`), "quantity is given twice"},
		{"", edit("{", `{"order_id":"o2",`), "order_id"},
		{"", edit(`"p1"`, "null"), "patient"},
		{"", edit(":2,", ":null,"), "quantity"},
		{"", edit(":2,", ":2.0,"), "quantity"},
		{"", edit(":2,", ":2e0,"), "quantity"},
		{"", edit(":2,", `:"2",`), "quantity"},
		{"", edit(":2,", ":[2],"), "quantity"},
		{"", edit(":2,", ":18446744073709551618,"), "quantity"},
		{"", good + good, "one JSON object"},
		{"", good + "x", "one JSON object"},
		{"?dry_run=true", good, "dry_run"},
	} {
		request := httptest.NewRequest(http.MethodPut, "/v1/hospitals/h1/orders/o1"+c.query, strings.NewReader(c.body))
		request.Header.Set("Authorization", "Bearer "+token)
		answer := httptest.NewRecorder()
		if door.ServeHTTP(answer, request); answer.Code != http.StatusBadRequest || !strings.Contains(answer.Body.String(), c.named) {
			t.Errorf("%s%s got %d: %s", c.body, c.query, answer.Code, answer.Body)
		}
	}
}

func FuzzDecodeOrder(f *testing.F) {
	for _, extra := range []string{
		``, `"hospital":"h1",`, `"order_id":"o2",`, `"quantity":3,`, `"quantit\u0079":3,`, `"Quantity":3,`, `"hospital":{},`,
		`"note":{"quantity":9,"drug":[{"patient":"x"}]},`, `"note":[],`, `"note":{},`, `"note":[{},"drug","x"],`, `"":null,`,
	} {
		f.Add([]byte("{" + extra + fields + "}"))
	}
	f.Add([]byte("[{" + fields + "}]"))
	f.Fuzz(func(t *testing.T, body []byte) {
		request, err := pharmacy.App.Parse("h1", "o1", body)
		got := request.Order("h1", "o1")
		want, ok := referenceOrder(body)
		_, refusal := want.Request()
		admitted, wanted := err == nil, ok && refusal == nil
		if admitted != wanted || admitted && got != want {
			t.Fatalf("%q is read as %+v (%v), and by encoding/json as %+v (%v)", body, got, err, want, ok)
		}
	})
}
