package pharmacy_test

import (
	"testing"

	"larchfield.example/unidose/internal/core/engine"
	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/pharmacy"
)

func TestASecondDoseUnderOneIDIsTakenAndNeverPassesForAResend(t *testing.T) {
	type sending struct {
		pharmacy.Origin
		due int64
	}
	hl7 := func(sender, namespace, occurrence string, due int64) sending {
		return sending{pharmacy.Origin{Door: "hl7", Sender: sender, Namespace: namespace, Occurrence: occurrence}, due}
	}
	fhir := func(system string, due int64) sending {
		return sending{pharmacy.Origin{Door: "fhir", Namespace: system}, due}
	}
	for name, c := range map[string]struct {
		one, other sending
		resend     bool
	}{
		"unchanged":                         {hl7("cpoe", "EPIC", "f1", 1), hl7("cpoe", "EPIC", "f1", 1), true},
		"relayed by another application":    {hl7("cpoe", "EPIC", "", 0), hl7("relay", "EPIC", "", 0), true},
		"through the JSON door":             {hl7("cpoe", "EPIC", "f1", 1), sending{}, true},
		"through FHIR with no system":       {hl7("cpoe", "EPIC", "f1", 1), fhir("", 0), true},
		"two assigning applications":        {hl7("cpoe", "EPIC", "", 0), hl7("cpoe", "ORSYS", "", 0), false},
		"two senders that name none":        {hl7("cpoe", "", "", 0), hl7("theatre", "", "", 0), false},
		"a system where there was none":     {fhir("", 0), fhir("urn:b", 0), false},
		"two identifier systems":            {fhir("urn:a", 0), fhir("urn:b", 0), false},
		"a namespace at each door":          {hl7("cpoe", "EPIC", "", 0), fhir("urn:b", 0), false},
		"another filler number":             {hl7("cpoe", "", "f1", 0), hl7("cpoe", "", "f2", 0), false},
		"another time":                      {hl7("cpoe", "", "", 1), hl7("cpoe", "", "", 2), false},
		"a time where there was none":       {hl7("cpoe", "", "", 0), hl7("cpoe", "", "", 2), false},
		"another time through another door": {hl7("cpoe", "", "", 1), fhir("", 2), false},
	} {
		for _, pair := range [][2]sending{{c.one, c.other}, {c.other, c.one}} {
			cell := et.New(t)
			order := cell.Order("7", "ann", "aspirin")
			order.Origin, order.Validity.NotBeforeNS = pair[0].Origin, pair[0].due
			cell.Dispense(order)
			order.Origin, order.Validity.NotBeforeNS = pair[1].Origin, pair[1].due
			if got := cell.Offer(order); (got.Record != nil) != c.resend || (got.Refusal == engine.Taken) == c.resend {
				t.Errorf("%s: got %+v", name, got)
			}
		}
	}
}

func TestADigestAddsAMatchAndTakesNoneAway(t *testing.T) {
	c := et.New(t)
	first, plain := c.Order("o1", "ann", "aspirin"), c.Order("o2", "ann", "aspirin")
	first.Digest = "the text"
	c.Dispense(first)
	c.Dispense(plain)
	reread, reworded, unknown := first, first, first
	reread.Cabinet, reworded.Digest, unknown.OrderID = "c2", "other words", "o3"
	for _, resend := range []pharmacy.Order{reread, reworded, first.Unread()} {
		if got := c.Offer(resend); got.Record == nil {
			t.Errorf("%+v got %+v", resend, got)
		}
	}
	for _, other := range []pharmacy.Order{reworded.Unread(), plain.Unread(), unknown.Unread()} {
		if got := c.Offer(other); got.Refusal != engine.Taken && got.Refusal != engine.TooOld {
			t.Errorf("%+v got %+v", other, got)
		}
	}
}
