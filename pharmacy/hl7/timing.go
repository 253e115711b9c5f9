package hl7

import (
	"cmp"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"larchfield.example/unidose/once/er7"
	"larchfield.example/unidose/pharmacy/intake"
)

// sameMoment is how far after MSH-7 a start time is still "now" in any time zone.
const sameMoment = 5 * time.Minute

func (r *reading) readSent() {
	r.sent = valueOf(r.scope.Header(), 7).String()
	var err error
	if r.sentAt, _, err = er7.ParseSpan(r.sent, time.UTC); err != nil && r.sent != "" {
		r.Malformed("MSH-7", err.Error())
	}
}

// readDate never dates an order by MSH-7, which an interface engine renews with each resend.
func (r *reading) readDate() {
	r.readSent()
	if text, name := r.text(ownDate), r.site.sources[ownDate].name; text != "" {
		r.order.OrderedAt = r.moment(name, text)
	} else if r.Kind() != intake.Prescription { // Its as_of will do.
		r.Undated(name)
	}
}

// moment reads a time that dates a message.
func (r *reading) moment(name, text string) string {
	at, err := er7.ParseTime(text, r.zoneOf(name, text))
	if err != nil {
		r.Malformed(name, err.Error())
	}
	return stampOf(at)
}

func stampOf(at time.Time) string { return at.UTC().Format(time.RFC3339Nano) }

// meaningsOf returns the first and the last moment that the time of something past can stand for.
func (r *reading) meaningsOf(name, text string) (first, last time.Time) {
	first, last, err := er7.ParseSpan(text, r.zoneOf(name, text))
	if err != nil {
		r.Malformed(name, err.Error())
	}
	sent := r.site.now
	if hasOffset(r.sent) {
		sent = r.sentAt
	}
	if shift := repeatedBy(first, text); first.Add(shift).Sub(sent) <= sameMoment {
		last = last.Add(shift)
	}
	return first, last
}

// repeatedBy returns how much later the clocks show a time again, or zero.
func repeatedBy(first time.Time, text string) time.Duration {
	_, before := first.Zone()
	_, after := first.Add(2 * time.Hour).Zone()
	shift := time.Duration(before-after) * time.Second
	if hasOffset(text) || shift <= 0 || first.Add(shift).Format(time.DateTime) != first.Format(time.DateTime) {
		return 0
	}
	return shift
}

func isToTheMinute(text string) bool {
	_, err := er7.ParseTime(text, time.UTC)
	return err == nil
}

// sendersClockNS returns MSH-7, or zero if the message has none.
func (r *reading) sendersClockNS() int64 {
	sent, _, err := er7.ParseSpan(r.sent, cmp.Or(r.zone, time.UTC))
	if err != nil {
		return 0
	}
	return int64(sent.Sub(time.Unix(0, 0)))
}

func hasOffset(text string) bool { return strings.ContainsAny(text, "+-") }

func (r *reading) lacksZone(text string) bool {
	return r.zone == nil && !hasOffset(r.sent) && !hasOffset(text)
}

// zoneOf returns the zone in which to read a time that may have no offset. HL7 makes MSH-7's
// offset the message's. If that is the site's own at the moment of sending, the site's zone
// also fits a time on the other side of a change of the clocks. If it is not, and the two give
// different moments, we can't tell which is meant, since an interface engine may have written
// MSH-7. With neither, it is UTC.
func (r *reading) zoneOf(where, text string) *time.Location {
	if !hasOffset(r.sent) {
		return cmp.Or(r.zone, time.UTC)
	}
	_, offset := r.sentAt.Zone() // Its Location could be this machine's own.
	zone := time.FixedZone("", offset)
	sites := cmp.Or(r.zone, zone)
	if _, then := r.sentAt.In(sites).Zone(); then == offset {
		return sites
	}
	byMessage, _, _ := er7.ParseSpan(text, zone) // The caller reports a time that is malformed.
	if bySite, _, _ := er7.ParseSpan(text, sites); !bySite.Equal(byMessage) {
		r.Refuse(where, "has no offset, and MSH-7's offset is not that of the site's time_zone")
	}
	return zone
}

// span reads a start or an end as the first and last moments that it stands for.
func (r *reading) span(f field) (first, last time.Time) {
	first, last, err := er7.ParseSpan(f.String(), r.zoneOf(f.where, f.String()))
	if err != nil {
		r.Malformed(f.where, err.Error())
	} else if r.lacksZone(f.String()) {
		r.UnknownZone(f.where, "has no offset, and nor has MSH-7: send one, or set time_zone in the hospital's vocabulary or the facility's hl7_site")
	}
	return first, last
}

// nearClockChange reports whether the clocks of the time's zone are changed within an hour of it.
func nearClockChange(t time.Time) bool {
	_, before := t.Add(-time.Hour).Zone()
	_, after := t.Add(time.Hour).Zone()
	return before != after
}

// notBefore reads a time before which the dose must not leave. One that the site's clocks skip
// or show twice, as summer time begins or ends, must be no later on the wall than the message's own.
func (r *reading) notBefore(f field) time.Time {
	first, _ := r.span(f)
	onTheWall, _, _ := er7.ParseSpan(f.String(), time.UTC)
	_, offset := r.sentAt.Zone()
	sentOnTheWall := r.sentAt.Add(time.Duration(offset) * time.Second)
	if !hasOffset(f.String()) && nearClockChange(first) && onTheWall.Sub(sentOnTheWall) > sameMoment {
		r.Refuse(f.where, "is later than MSH-7, so the dose is not due yet; send the order when it is")
	}
	return first
}

func (r *reading) start(f field) { r.Start(f.where, r.notBefore(f)) }

func (r *reading) effective(f field) { r.Effective(f.where, r.notBefore(f)) }

func (r *reading) validFrom(f field) { r.ValidFrom(f.where, r.notBefore(f)) }

func (r *reading) end(f field) {
	_, last := r.span(f)
	r.End(f.where, last)
}

// timing reads a field of the type TQ.
func (r *reading) timing(f field) {
	for number, part := range f.Parts() {
		r.ruleFor("TQ", number, timingComponents.of(number)).apply(r, field{Value: part, number: number, where: f.where + "." + strconv.Itoa(number)})
	}
}

var one = regexp.MustCompile(`^1(\.0*)?$`)

// timedQuantity reads how much is given each time. A bare 1 is HL7's default, which
// senders fill in whatever the dose is.
func (r *reading) timedQuantity(f field) {
	units := wordings(f.Part(2))
	if !one.MatchString(f.String()) || slices.ContainsFunc(units, func(unit string) bool { return !strings.EqualFold(unit, "dose") }) {
		r.Dose(intake.Amount{Value: f.String(), Units: units, Where: f.where, UnitWhere: f.where})
	}
}

// repeatPattern lets the code's name and table stand in the second and third
// components, where many senders put them. The rest describe a period or an event.
func (r *reading) repeatPattern(f field) {
	said := append(wordings(f.Part(1)), f.Part(2).String())
	if system := f.Part(3).String(); !codeSystem.MatchString(system) {
		said = append(said, system)
	}
	r.Frequency(f.where, said...)
}

func (r *reading) interval(f field) { r.Frequency(f.where, f.String()) }

func (r *reading) explicitTime(f field) {
	const date, clock = len("YYYYMMDD"), len("HHMM")
	at, start := f.String(), f.sibling(7).String()
	if len(at) < clock || len(start) < date || !strings.HasPrefix(start[date:], at) {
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
