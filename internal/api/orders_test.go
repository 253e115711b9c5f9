package api

import (
	"bytes"
	"encoding/json"
	"testing"

	"unidose/internal/pharmacy"
)

// referenceOrder reads a body with the standard library. It reports false for one
// that is not an object, names a field twice, or has a field of the wrong kind.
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
		if text := texts[name.(string)]; text != nil && (value[0] != '"' || json.Unmarshal(value, text) != nil) {
			return order, false
		}
		if name == "quantity" && json.Unmarshal(value, &order.Quantity) != nil {
			return order, false
		}
	}
	return order, order.Hospital == "h1" && order.OrderID == "o1"
}

func FuzzDecodeOrder(f *testing.F) {
	const fields = `"patient":"p1","cabinet":"c1","drug":"d0003","quantity":2,"ordered_at":"2027-01-04T08:30:00Z"`
	for _, extra := range []string{
		``, `"hospital":"h1",`, `"order_id":"o2",`, `"quantity":3,`, `"quantit\u0079":3,`, `"Quantity":3,`, `"hospital":{},`,
		`"note":{"quantity":9,"drug":[{"patient":"x"}]},`, `"note":[],`, `"note":{},`, `"note":[{},"drug","x"],`, `"":null,`,
	} {
		f.Add([]byte("{" + extra + fields + "}"))
	}
	f.Add([]byte("[{" + fields + "}]"))
	f.Fuzz(func(t *testing.T, body []byte) {
		admissible := func(order pharmacy.Order) bool {
			_, err := order.Admit()
			return err == nil
		}
		got, err := decodeOrder("h1", "o1", body)
		want, ok := referenceOrder(body)
		admitted, wanted := err == nil && admissible(got), ok && admissible(want)
		if admitted != wanted || admitted && got != want {
			t.Fatalf("%q is read as %+v (%v), and by encoding/json as %+v (%v)", body, got, err, want, ok)
		}
	})
}
