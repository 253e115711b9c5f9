package pharmacy

import (
	"errors"
	"slices"
	"strconv"

	"github.com/segmentio/encoding/json"

	"unidose/internal/engine"
	"unidose/internal/strictjson"
)

// A listing is the formulary's reply.
type listing struct {
	understood           bool
	listed, controlled   bool
	maxDaily, priceCents int64
	interacts            []string
}

// A release is the cabinet's reply.
type release struct {
	understood bool
	released   bool
	remaining  int64
}

// Understands implements engine.Program.
func (o *order) Understands(system int, reply []byte) bool { return o.read(system, reply) == nil }

// CheckReply says why an order could not act on this reply of the named system, in
// words that may be logged. It returns nil for a good reply.
func CheckReply(system string, reply []byte) error {
	var o order
	return o.read(slices.IndexFunc(systems, func(s engine.System) bool { return s.Name == system }), reply)
}

// read takes no missing or odd field for false or zero: that would be a guess.
func (o *order) read(system int, reply []byte) (err error) {
	if err := strictjson.Check(reply); err != nil {
		return err
	}
	switch system {
	case formulary:
		o.drug, err = decodeListing(reply)
	case cabinet:
		o.bin, err = decodeRelease(reply)
	default:
		err = checkReceipt(reply)
	}
	return err
}

func decodeListing(reply []byte) (listing, error) {
	var fields [5][]byte
	if err := strictjson.Members(reply, []string{"listed", "controlled", "max_daily", "price_cents", "interacts"}, fields[:]); err != nil {
		return listing{}, err
	}
	listed, hasListed := boolean(fields[0])
	controlled, hasControlled := boolean(fields[1])
	maxDaily, hasMaxDaily := count(fields[2])
	priceCents, hasPrice := count(fields[3])
	interacts, hasInteracts := drugList(fields[4])
	switch {
	case !hasListed:
		return listing{}, errors.New("listed is not true or false")
	case !listed:
		return listing{understood: true}, nil
	case !hasControlled:
		return listing{}, errors.New("controlled is not true or false")
	case !hasMaxDaily:
		return listing{}, errors.New("max_daily is not a whole number, from 0 up")
	case !hasPrice || priceCents > maxPriceCents:
		return listing{}, errors.New("price_cents is not a whole number, from 0 up, or is too large")
	case !hasInteracts:
		return listing{}, errors.New("interacts is not a list of drugs")
	}
	return listing{understood: true, listed: true, controlled: controlled, maxDaily: maxDaily, priceCents: priceCents, interacts: interacts}, nil
}

func decodeRelease(reply []byte) (release, error) {
	var fields [2][]byte
	if err := strictjson.Members(reply, []string{"released", "remaining"}, fields[:]); err != nil {
		return release{}, err
	}
	released, hasReleased := boolean(fields[0])
	remaining, hasRemaining := count(fields[1])
	switch {
	case !hasReleased:
		return release{}, errors.New("released is not true or false")
	case !released:
		return release{understood: true}, nil
	case !hasRemaining:
		return release{}, errors.New("remaining is not a whole number, from 0 up")
	}
	return release{understood: true, released: true, remaining: remaining}, nil
}

// checkReceipt is for billing and the register. The order needs nothing from their
// replies, but one such as {"error": "busy"} is no proof that the call was done.
func checkReceipt(reply []byte) error {
	var fields [2][]byte
	if err := strictjson.Members(reply, []string{"ref", "entry"}, fields[:]); err != nil {
		return err
	}
	if _, hasRef := strictjson.Text(fields[0]); !hasRef {
		return errors.New("ref is not text")
	}
	// A pharmacist who resolves a register's call need not know its entry.
	if entry, _ := count(fields[1]); fields[1] != nil && entry < 1 {
		return errors.New("entry is not a whole number, from 1 up")
	}
	return nil
}

func boolean(field []byte) (value, ok bool) {
	value = string(field) == "true"
	return value, value || string(field) == "false"
}

func count(field []byte) (value int64, ok bool) {
	if len(field) == 0 {
		return 0, false
	}
	value, err := strconv.ParseInt(string(field), 10, 64)
	return value, err == nil && value >= 0
}

// drugList takes null for no drugs, since that is how Go, for one, writes an empty list.
func drugList(field []byte) ([]string, bool) {
	if string(field) == "[]" {
		return nil, true
	}
	var drugs []string
	err := json.Unmarshal(field, &drugs)
	return drugs, err == nil && !slices.Contains(drugs, "")
}
