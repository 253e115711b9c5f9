package hl7

import (
	"regexp"
	"strconv"
	"strings"
	"time"

	"larchfield.example/unidose/once/er7"
	"larchfield.example/unidose/pharmacy/intake"
)

// sameMoment is how far after MSH-7 a start time is still "now" in any time zone.
const sameMoment = 5 * time.Minute

// readDate leaves an order with no time for the cell to date. It passes on MSH-7, so that
// a message that is replayed after its record was forgotten is too old to be admitted.
func (r *reading) readDate() {
	sent := r.scope.Header().Field(7)
	r.zone, r.zoneKnown = r.site.zone, true
	if r.zone == nil {
		// HL7 makes MSH-7's offset the message's. Without one, this gives UTC.
		sentAt, _ := er7.ParseTime(sent, time.UTC)
		r.zone, r.zoneKnown = sentAt.Location(), hasOffset(sent)
	}
	text, name := r.text("ordered_at"), r.site.sources["ordered_at"].name
	if r.order.Undated = text == ""; r.order.Undated {
		text, name = sent, "MSH-7, for want of "+name+","
	}
	orderedAt, err := er7.ParseTime(text, r.zone)
	if err != nil {
		r.Malformed(name, err.Error())
	}
	r.order.OrderedAt = orderedAt.UTC().Format(time.RFC3339Nano)
}

func hasOffset(text string) bool { return strings.ContainsAny(text, "+-") }

// span reads a time as the first and last moments that it stands for.
func (r *reading) span(f field) (first, last time.Time) {
	r.single(f)
	first, last, err := er7.ParseSpan(f.String(), r.zone)
	if err != nil {
		r.Malformed(f.where, err.Error())
	}
	return first, last
}

// notBefore reads a time before which the dose must not leave. If we took 13:00 in New
// York for 13:00 UTC, the dose would leave five hours early. So with no zone to go by,
// the time must be no later than the message's own, which is in the same zone.
func (r *reading) notBefore(f field) time.Time {
	first, _ := r.span(f)
	if !r.zoneKnown && !hasOffset(f.String()) {
		if sentAt, err := er7.ParseTime(r.scope.Header().Field(7), r.zone); err != nil || first.Sub(sentAt) > sameMoment {
			r.Refuse(f.where, "is later than MSH-7, so the dose is not due yet; send the order when it is")
		}
	}
	return first
}

func (r *reading) start(f field) { r.Start(f.where, r.notBefore(f)) }

func (r *reading) validFrom(f field) { r.ValidFrom(f.where, r.notBefore(f)) }

func (r *reading) end(f field) {
	_, last := r.span(f)
	r.End(f.where, last)
}

// timing reads a field of the type TQ.
func (r *reading) timing(f field) {
	if f.repeated {
		r.Refuse(f.where, "is repeated, and an order has one timing")
	}
	for number, part := range f.Parts() {
		timingComponents.apply(r, field{Value: part, number: number, where: f.where + "." + strconv.Itoa(number)})
	}
}

var one = regexp.MustCompile(`^1(\.0*)?$`)

// timedQuantity reads how much is given each time. A bare 1 is HL7's default, which
// senders fill in whatever the dose is.
func (r *reading) timedQuantity(f field) {
	r.single(f)
	number, unit := f.String(), f.Part(2)
	if !f.Part(1).Simple() || !f.Part(3).Empty() {
		r.Malformed(f.where, "must be a number and a unit")
	}
	if !one.MatchString(number) || !unit.Empty() && !strings.EqualFold(unit.String(), "dose") {
		r.Dose(intake.Amount{Value: number, Unit: unit.String(), Label: unit.Part(2).String(), Where: f.where, UnitWhere: f.where})
	}
}

// repeatPattern lets the code's name and table stand in the second and third
// components, where many senders put them. The rest describe a period or an event.
func (r *reading) repeatPattern(f field) {
	r.Frequency(f.where, f.String(), f.Part(1).Part(2).String(), f.Part(2).String())
	for number := range f.Parts() {
		if number > 3 {
			r.Refuse(f.where, aCourse)
		}
	}
}

func (r *reading) interval(f field) {
	if r.Frequency(f.where, f.String()); !f.Simple() {
		r.Refuse(f.where, "has an explicit time, which names no day")
	}
}

func (r *reading) explicitTime(f field) {
	const date, clock = len("YYYYMMDD"), len("HHMM")
	at, start := f.String(), f.sibling(7).String()
	if f.repeated || !f.Simple() || len(at) < clock || len(start) < date || !strings.HasPrefix(start[date:], at) {
		r.Refuse(f.where, "must be empty, or the time of day of TQ1-7")
	}
}

func (r *reading) duration(f field) {
	if r.Once(); !strings.EqualFold(f.String(), "X1") {
		r.Refuse(f.where, aCourse)
	}
}

func (r *reading) occurrences(f field) {
	if r.Once(); f.String() != "1" {
		r.Refuse(f.where, aCourse)
	}
}
