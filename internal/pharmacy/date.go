package pharmacy

import (
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"unidose/internal/wire"
)

// An order's date, ordered_at, tells a resend from another order under the same id,
// and lets the cell refuse a resend that comes after the record is gone. No dose
// counts from it.

func (o Order) encodeDate(request *wire.Order) error {
	if o.Undated && o.OrderedAt == "" {
		return nil
	}
	date, err := time.Parse(time.RFC3339, strings.ToUpper(o.OrderedAt))
	if err != nil || len(o.OrderedAt) > maxNameLength {
		return &FieldError{"ordered_at", "must be an RFC 3339 time, such as 2027-01-04T08:30:00Z"}
	}
	// Sub saturates where UnixNano would wrap a far-off year round to today.
	dateNS := int64(date.Sub(time.Unix(0, 0)))
	if o.Undated {
		request.SentAtNs = new(dateNS)
	} else {
		request.OrderedAt, request.OrderedAtNs = o.OrderedAt, dateNS
	}
	return nil
}

// Date implements engine.Program.
func (o *order) Date(nowMS int64) []byte {
	if o.OrderedAt != "" {
		return nil
	}
	now, dated := time.Unix(nowMS/1000, 0).UTC(), proto.CloneOf(&o.Order)
	dated.OrderedAt, dated.OrderedAtNs = now.Format(time.RFC3339), now.UnixNano()
	return wire.Marshal(dated)
}

// datedNS prefers the time of an undated order's message to the one that the cell
// gave it. Otherwise a message that is replayed after a month would look new.
func (o *order) datedNS() int64 {
	if o.SentAtNs != nil {
		return *o.SentAtNs
	}
	return o.OrderedAtNs
}

// sameDate takes two spellings of one instant for the same time. A resend with no
// date contradicts none.
func (o *order) sameDate(resend *order) bool {
	return resend.OrderedAt == "" || o.OrderedAtNs == resend.OrderedAtNs
}
