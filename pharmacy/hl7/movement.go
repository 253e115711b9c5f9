package hl7

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"larchfield.example/unidose/once"
	"larchfield.example/unidose/pharmacy"
	"larchfield.example/unidose/pharmacy/intake"
	"larchfield.example/unidose/pharmacy/resend"
)

// movementKinds is by ZPM-1. A cabinet's vend and its issue are both removals.
var movementKinds = map[string]string{"V": pharmacy.Taken, "I": pharmacy.Taken, "R": pharmacy.Returned, "W": pharmacy.Wasted}

// These are the values of ORC-1 and ORC-5, beside the site's own, that leave a message a new report.
var reportControls, reportStatuses = []string{"", "NW", "OK", "RE", "SN", childControl}, []string{"", "CM", "A"}

// A zpmLayout has the fields that differ by version. In 2.3 each name has a field of its own.
type zpmLayout struct{ quantity, by, witness, at string }

var usualZPM, oldZPM = zpmLayout{"ZPM-10", "ZPM-11", "ZPM-12", "ZPM-19"}, zpmLayout{"ZPM-11", "ZPM-12", "ZPM-14", "ZPM-22"}

// readMovement reads an OMS^O05 as VistA does. What its ZPM lacks is where the site says that an order has it.
func (r *reading) readMovement() []pharmacy.Notice {
	o, zpm := r.order, usualZPM
	if valueOf(r.scope.Header(), 12).String() == "2.3" {
		zpm = oldZPM
	}
	r.readPatient()
	r.refuseWhatIsNoReport()
	m := &pharmacy.Movement{
		Hospital: o.Hospital, Patient: o.Patient, Kind: movementKinds[r.first("ZPM-1").text()],
		By: cmp.Or(r.first(zpm.by, "ORC-10").text(), pharmacy.Nobody), Witness: r.first(zpm.witness).text(),
	}
	if m.Kind == "" {
		r.Refuse("ZPM-1", "must be V or I for a removal, R for a return, or W for waste")
	}
	if f, found := r.ownOr(ownCabinet, "ZPM-3"); found {
		m.Cabinet = r.Cabinet(f.where, f.text())
	}
	if f, found := r.ownOr(ownDrug, "ZPM-6", "RQD-2"); found {
		if sites := r.site.sources[ownDrug].paths[0]; f.path.Component == 1 && !f.Part(sites.Component).Empty() {
			r.found[ownDrug].path.Component = sites.Component // It is coded as an order's is.
		}
		m.Drug = r.Drug(f.where, r.codes(f)...)
	}
	m.Quantity = r.readAmounts(zpm.quantity)
	if f, found := r.required(zpm.at, "ORC-9"); found {
		m.At = stampOf(r.readTakenAt(f))
	}
	r.readNumbersOf(m)
	return []pharmacy.Notice{{Movement: m}}
}

func (r *reading) refuseWhatIsNoReport() {
	const why = ": nothing changes or takes back a movement, so report a return"
	control, status := r.first("ORC-1").text(), r.first("ORC-5").text()
	isCompleted := control == "SC" && status == "CM"
	if !isCompleted && !slices.Contains(reportControls, control) && !slices.Contains(r.site.controls, control) {
		r.Refuse("ORC-1", "must be "+strings.Join(reportControls[1:], " or ")+", or SC beside the status CM"+why)
	}
	if !slices.Contains(reportStatuses, status) && !slices.Contains(r.site.statuses, status) {
		r.Refuse("ORC-5", "must be empty or "+strings.Join(slices.Concat(reportStatuses[1:], r.site.statuses), " or ")+why)
	}
}

// ownOr finds one of an order's own fields, unless one of the cabinet's places has it.
func (r *reading) ownOr(name own, places ...string) (f field, found bool) {
	if f = r.first(places...); f.where == "" {
		f = r.at(r.site.sources[name])
	}
	if r.found[name] = f; f.where == "" {
		r.Malformed(strings.Join(places, " or ")+" or "+r.site.sources[name].name, "is required")
	}
	return f, f.where != ""
}

// readAmounts reads each with its own unit, and they must agree. Some cabinets give one the sign of the stock's change.
func (r *reading) readAmounts(inZPM string) (items int64) {
	own, requested := r.first(inZPM), r.first("RQD-5")
	var amounts []intake.Amount
	if own.where != "" {
		amounts = append(amounts, intake.Amount{Value: own.text(), Units: unitsIn(own), Where: inZPM, UnitWhere: inZPM})
	}
	inRQD := intake.Amount{Value: requested.text(), Where: "RQD-5", UnitWhere: "RQD-6"}
	if rqd, count := r.scope.Find("RQD"); count == 1 {
		inRQD.Units = wordings(valueOf(rqd, 6))
	}
	if requested.where != "" {
		inRQD.Units = append(inRQD.Units, unitsIn(requested)...)
		amounts = append(amounts, inRQD)
	}
	if len(amounts) == 0 {
		if _, found := r.ownOr(ownQuantity, inZPM, "RQD-5"); found {
			r.found[ownUnit] = r.at(r.site.sources[ownUnit])
			r.readQuantity()
		}
		return r.order.Quantity
	}
	for _, a := range amounts {
		a.Value = strings.TrimPrefix(a.Value, "-")
		if count := r.Quantity(a); items == 0 {
			items = count
		} else if count != 0 && count != items {
			r.Refuse(a.Where, "is another amount than that of "+inZPM)
		}
	}
	if requested.where == "" {
		r.Beside(inRQD)
	}
	return items
}

// unitsIn returns all that follows a number, but for the name of its unit's code system.
func unitsIn(amount field) (units []string) {
	for number, part := range amount.Parts() {
		if number > 1 {
			units = append(units, wordings(part)...)
		}
	}
	return units
}

// readTakenAt takes a time in the hour that the clocks repeat for the later one, so that its dose counts for longer.
func (r *reading) readTakenAt(f field) time.Time {
	first, _ := r.span(f)
	if !isToTheMinute(f.text()) {
		r.Malformed(f.where, "must have a time of day to the minute, from which the dose counts")
	}
	shift := repeatedBy(first, f.text())
	r.order.inRepeatedHour = shift > 0
	return first.Add(shift)
}

// readNumbersOf takes the ORC's other number for the cabinet's own. With none, all that the cabinet has said stands for it.
func (r *reading) readNumbersOf(m *pharmacy.Movement) {
	named, own, parent := "ORC-2", "ORC-3", "ORC-8"
	if first := r.site.sources[ownID].paths[0]; first.Segment == "ORC" && first.Field == 3 {
		named, own, parent = own, named, "ORC-8.2"
	}
	m.OrderID, m.ID = r.first(named).text(), r.first(own).text()
	r.order.OrderID = m.ID
	m.Prescription = cmp.Or(r.first(parent).text(), m.OrderID)
	if zpm, _ := r.scope.Find("ZPM"); m.ID == "" && m.Kind != "" {
		m.ID = intake.NameFor(zpm.Without(), r.first("RQD-2").text(), r.first("RQD-5").text(), r.first("PV1-3").text(), m.Patient, m.OrderID, m.At)
	} else if m.ID != "" { // It may be the order's number, which comes with each of its removals.
		m.OtherID = intake.NameFor(m.ID, m.Kind, m.At)
	}
	if bar := r.site.bar(m.Hospital); bar != nil && m.OrderID != "" {
		r.order.problems = append(r.order.problems, bar)
	}
}

// readAsFormerly notes what each key that the cell has replaced makes of a movement, if that has another id.
func (d *Door) readAsFormerly(ctx context.Context, formers []once.Agreed, p content, o *order) error {
	if o.problem != nil || o.notice.Movement == nil {
		return nil
	}
	for _, agreed := range formers {
		former, err := d.siteFor(p.message.Header(), agreed)
		if err != nil {
			return err
		}
		former.unapplied = false
		if read, _ := former.readNotices(ctx, p); len(read) == 1 && read[0].problem == nil {
			if m, now := read[0].notice.Movement, o.notice.Movement; m.ID != now.ID || m.Hospital != now.Hospital {
				o.formerly = append(o.formerly, formerMovement{resend.Former{Agreed: agreed}, m})
			}
		}
	}
	return nil
}

type formerMovement struct {
	resend.Former
	movement *pharmacy.Movement
}

// notifyOnce sends a movement as a former key read it, if the cell took it then. Under a second id it would be counted and billed twice.
func (x *exchange) notifyOnce(ctx context.Context, o *order, wait time.Duration) (pharmacy.Noticed, error) {
	for _, former := range o.formerly {
		m := former.movement
		switch wasTaken, err := former.Named(ctx, x.service, x.grant, resend.ID{Hospital: m.Hospital, OrderID: once.FactID(m.ID)}); {
		case err != nil:
			return pharmacy.Noticed{}, err
		case !wasTaken:
			continue
		}
		noticed, err := x.service.Notify(ctx, x.grant, m.Hospital, pharmacy.Notice{Movement: m}, wait)
		if _, isAnother := errors.AsType[*once.ConflictError](err); !isAnother {
			return noticed, err
		}
	}
	return x.service.Notify(ctx, x.grant, o.Hospital, *o.notice, wait)
}
