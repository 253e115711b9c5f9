package commands

import (
	"cmp"
	"encoding/json"
	"fmt"
	"strconv"
	"strings"
	"time"

	"larchfield.example/unidose/pharmacy"
)

// A finding is what check prints of one order or prescription.
type finding struct {
	File     string            `json:"file"`
	Message  int               `json:"message"`
	Hospital string            `json:"hospital,omitempty"`
	ID       string            `json:"id,omitempty"`
	Order    *pharmacy.Order   `json:"order,omitempty"`
	Terms    *pharmacy.Terms   `json:"terms,omitempty"`
	Status   *pharmacy.Status  `json:"status,omitempty"`
	Notices  []pharmacy.Notice `json:"notices,omitzero"`
	Cancels  bool              `json:"cancels,omitempty"`
	// Otherwise is the status that a prescription gets, if it has the id and no order does.
	Otherwise string   `json:"otherwise,omitempty"`
	Problems  []string `json:"problems,omitempty"`
	IsTest    bool     `json:"test,omitempty"`
	// These are as in a pharmacy.Wording. The prescription decides what comes of them.
	KeepsStart  bool      `json:"keeps_start,omitempty"`
	TakesEffect time.Time `json:"takes_effect,omitzero"`
}

func findingOf(file string, message int, p pharmacy.Preview) finding {
	f := finding{File: file, Message: message, Hospital: p.Hospital, ID: p.ID, Problems: p.Problems, IsTest: p.IsTest}
	if len(p.Problems) > 0 {
		return f
	}
	if f.Order, f.Cancels, f.Notices = p.Order, p.Withdrawal != nil, p.Notices; p.Change != nil && p.Change.UnlessOrdered {
		f.Otherwise = p.Change.Status.Status
	} else if p.Change != nil {
		f.Terms, f.Status = p.Change.Terms, p.Change.Status
		f.KeepsStart, f.TakesEffect = f.Terms != nil && p.Change.Wording.KeepsStart, p.Change.Wording.TakesEffect
	}
	return f
}

func (f finding) text(asJSON bool) string {
	if asJSON {
		line, _ := json.Marshal(f) // It holds only text and numbers.
		return string(line)
	}
	text := fmt.Sprintf("%s, message %d", f.File, f.Message)
	if f.ID != "" { // One that is refused may hold anything.
		text += fmt.Sprintf(", %q at %q", f.ID, f.Hospital)
	}
	if len(f.Problems) > 0 {
		return text + ": refused\n  - " + strings.Join(f.Problems, "\n  - ")
	}
	if text += ": "; f.IsTest {
		text += "a test, which the door refuses; with P in MSH-11 it "
	}
	return text + "would " + strings.Join(f.deeds(), ", and ")
}

var statusDeeds = map[string]string{pharmacy.Active: "make the prescription active", pharmacy.Held: "hold the prescription", pharmacy.Stopped: "stop the prescription"}

func (f finding) deeds() (deeds []string) {
	if f.Order != nil {
		deeds = append(deeds, orderDeed(f.Order))
	}
	if f.Terms != nil {
		deeds = append(deeds, termsDeed(f.Terms))
	}
	if f.KeepsStart {
		deeds = append(deeds, "keep any start that it has already")
	}
	if f.Status != nil {
		deeds = append(deeds, statusDeeds[f.Status.Status]+" as of "+f.Status.AsOf)
	}
	if f.Cancels && f.Status != nil {
		deeds = append(deeds, "cancel the order if no prescription has that id")
	} else if f.Cancels {
		deeds = append(deeds, "cancel the order")
	}
	if f.Otherwise != "" {
		deeds = append(deeds, statusDeeds[f.Otherwise]+" with that id if no order has it")
	}
	for _, notice := range f.Notices {
		deeds = append(deeds, noticeDeed(notice))
	}
	if !f.TakesEffect.IsZero() {
		deeds = append(deeds, "if it starts before "+f.TakesEffect.UTC().Format(time.RFC3339)+", put off a stop until then and refuse anything else")
	}
	if len(deeds) == 0 {
		return []string{changesNothing}
	}
	return deeds
}

const changesNothing = "change nothing"

func noticeDeed(n pharmacy.Notice) string {
	switch l, d, m := n.Link, n.Discharge, n.Movement; {
	case l != nil:
		return fmt.Sprintf("take %s and %s for one patient, as of %s", l.Patient, l.SameAs, l.AsOf)
	case d != nil:
		how := ""
		if d.Died {
			how = ", who has died,"
		} else if d.Outpatient {
			how = ", as an outpatient,"
		}
		return fmt.Sprintf("discharge patient %s%s from visit %s at %s", d.Patient, how, d.Visit, d.At)
	case m != nil:
		return fmt.Sprintf("record %d of %s as %s for patient %s at cabinet %s, at %s, by %q, with %s, of %s",
			m.Quantity, m.Drug, m.Kind, m.Patient, m.Cabinet, m.At, m.By, strconv.Quote(cmp.Or(m.Witness, "no witness")), cmp.Or(m.OrderID, "no order"))
	}
	return changesNothing
}

func orderDeed(o *pharmacy.Order) string {
	moment := func(ns int64) string { return time.Unix(0, ns).UTC().Format(time.RFC3339) }
	deed := fmt.Sprintf("order %d of %s for patient %s from cabinet %s, dated %s", o.Quantity, o.Drug, o.Patient, o.Cabinet, o.OrderedAt)
	if o.Prescription != "" {
		deed += ", under prescription " + o.Prescription
	}
	if o.By != "" {
		deed += ", taken by " + strconv.Quote(o.By)
	}
	if o.Validity.NotBeforeNS != 0 {
		deed += ", not before " + moment(o.Validity.NotBeforeNS)
	}
	if o.Validity.NotAfterNS != 0 {
		deed += ", not after " + moment(o.Validity.NotAfterNS)
	}
	return deed
}

func termsDeed(t *pharmacy.Terms) string {
	deed := fmt.Sprintf("prescribe up to %d of %s a dose for patient %s, from %s to %s", t.Quantity, t.Drug, t.Patient, t.Start, t.End)
	if t.EveryS > 0 {
		deed += fmt.Sprint(", every ", time.Duration(t.EveryS)*time.Second)
	}
	if t.EarlyS > 0 {
		deed += fmt.Sprint(" or up to ", time.Duration(t.EarlyS)*time.Second, " sooner")
	}
	if t.MaxDoses > 0 {
		deed += fmt.Sprint(", ", t.MaxDoses, " in all")
	}
	if t.Visit != "" {
		deed += ", for visit " + t.Visit
	}
	return deed + ", as of " + t.AsOf
}
