package audit_test

import (
	"testing"

	"larchfield.example/unidose/internal/lab/audit"
	"larchfield.example/unidose/internal/lab/history"
)

func TestARemovalUnderALinkedIDMustCountUnderItsPrescription(t *testing.T) {
	for _, doses := range []int{0, 1} {
		w := prescribing(0, 0)
		link := history.Request{Hospital: "h", Patient: "ann", SameAs: "bob", OrderedAt: w.stamp(0)}
		w.attempt("link", link, 200, encode(object{"as_of": link.OrderedAt, "linked": true}))
		taken := history.Request{Hospital: "h", OrderID: "t1", Kind: "taken", Patient: "bob", Cabinet: "c", Drug: "free", Quantity: 1, Prescription: "rx", OrderedAt: w.stamp(0)}
		reply := with(encode(drugs["free"]), object{"ref": "r"})
		w.Actions["formulary"] = []history.Action{{
			Call: "t1", Request: encode(object{"hospital": "h", "order_id": "t1~m", "drug": "free", "kind": "taken"}), Reply: reply, AtUS: w.nowUS,
		}}
		w.attempt("movement", taken, 200, with(encode(taken), object{
			"movement": "t1", "order_id": nil, "at": taken.OrderedAt, "cell": "a", "position": 1, "admitted_at": taken.OrderedAt,
			"state": "recorded", "effect": "new_dose", "counted_under": "rx", "replies": object{"formulary": reply},
		}))
		w.shown["doses"] = doses
		w.answer(nil)
		if report := audit.Check(w.Evidence); report.OK() != (doses == 1) {
			t.Errorf("with %d doses shown, the audit says\n%v", doses, report)
		}
	}
}
