package pharmacy

import (
	"strings"
	"time"

	"larchfield.example/unidose/once"
)

// An order's date, ordered_at, tells a resend from another order under the same id,
// and lets the cell refuse a resend that comes after the record is gone. No dose
// counts from it. Every order must bring its own: one that the cell dated would look
// new each time that it was sent.

// ParseDate is stricter than time.Parse, which also takes an hour of one digit, a decimal comma
// and an offset of 24:60. Those are not RFC 3339, and some readers of a record would fail on them.
func ParseDate(text string) (date time.Time, ok bool) {
	date, err := time.Parse(time.RFC3339, text)
	if err != nil || len(text) > maxNameLength || text[len("2006-01-02T15")] != ':' || strings.Contains(text, ",") {
		return date, false
	}
	hours, minutes, _ := strings.Cut(text[len(text)-len("07:00"):], ":")
	return date, strings.HasSuffix(text, "Z") || hours < "24" && minutes < "60"
}

func (o Order) encodeDate(request *order) error {
	text := strings.ToUpper(o.OrderedAt) // RFC 3339 allows t and z, but many readers of a record don't.
	date, ok := ParseDate(text)
	if !ok {
		return &once.FieldError{Field: "ordered_at", Problem: "must be an RFC 3339 time, such as 2027-01-04T08:30:00Z"}
	}
	// Sub saturates where UnixNano would wrap a far-off year round to today.
	request.orderedAt, request.orderedAtNS = text, int64(date.Sub(time.Unix(0, 0)))
	return nil
}

func (o *order) planDates(p *once.Plan) {
	p.Dated(time.Unix(0, o.orderedAtNS))
	p.Ends(bound(o.validity.NotAfterNS))
	p.Sent(bound(o.sendersClockNS))
	if o.resendOnly {
		p.Valid(time.Time{}, time.Unix(1, 0)) // It ended long ago, by any clock.
	} else {
		p.Valid(bound(o.validity.NotBeforeNS), bound(o.validity.NotAfterNS))
	}
}

func bound(unixNS int64) time.Time {
	if unixNS == 0 {
		return time.Time{}
	}
	return time.Unix(0, unixNS)
}
