package pharmacy

import (
	"regexp"
	"strings"
	"time"

	"larchfield.example/unidose/once"
)

// An order's date, ordered_at, tells a resend from another order under the same id,
// and lets the cell refuse a resend that comes after the record is gone. No dose
// counts from it. Every order must bring its own: one that the cell dated would look
// new each time that it was sent.

// rfc3339 is stricter than time.Parse, which takes an hour of one digit, a decimal comma and an offset of 24:60.
var rfc3339 = regexp.MustCompile(`^\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d(\.\d+)?(Z|[+-]([01]\d|2[0-3]):[0-5]\d)$`)

// IsDate reports whether a text has the form in which a record may show its date.
func IsDate(text string) bool { return len(text) <= maxNameLength && rfc3339.MatchString(text) }

func (o Order) encodeDate(request *order) error {
	text := strings.ToUpper(o.OrderedAt) // RFC 3339 allows t and z, but many readers of a record don't.
	date, err := time.Parse(time.RFC3339, text)
	if err != nil || !IsDate(text) {
		return &once.FieldError{Field: "ordered_at", Problem: "must be an RFC 3339 time, such as 2027-01-04T08:30:00Z"}
	}
	// Sub saturates where UnixNano would wrap a far-off year round to today.
	request.orderedAt, request.orderedAtNS = text, int64(date.Sub(time.Unix(0, 0)))
	return nil
}

func (o order) planDates(p *once.Plan) {
	p.Dated(time.Unix(0, o.orderedAtNS))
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
