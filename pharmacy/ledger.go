package pharmacy

import (
	"cmp"
	"context"
	"encoding/base64"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/segmentio/encoding/json"

	"larchfield.example/unidose/once"
	"larchfield.example/unidose/pharmacy/drugcode"
)

// The ledger is made from the records for each page, so no order pays for it.

// A LedgerQuery asks for one page. Only Hospital is required.
type LedgerQuery struct {
	Hospital, Cabinet, Drug string
	// From and To are in RFC 3339. They bound the time at which a line was admitted, and To is left out.
	From, To       string
	OnlyControlled bool
	// Limit and After are as in a once.ListQuery.
	Limit int
	After string
}

// A Ledger is one page. Its lines go bin by bin, and within a bin in the serial order.
type Ledger struct {
	Lines []LedgerLine `json:"lines"`
	Next  string       `json:"next,omitempty"`
}

// A LedgerLine is a release or a movement.
type LedgerLine struct {
	Cabinet string `json:"cabinet"`
	Drug    string `json:"drug"`
	// Kind is Released, or a movement's. A movement's OrderID is its once.FactID, and Of is what it names.
	Kind         string    `json:"kind"`
	OrderID      string    `json:"order_id"`
	Of           string    `json:"of,omitempty"`
	Effect       string    `json:"effect,omitempty"`
	Patient      string    `json:"patient"`
	Quantity     int64     `json:"quantity"`
	At           time.Time `json:"at"`
	AdmittedAt   time.Time `json:"admitted_at"`
	By           string    `json:"by,omitempty"`
	Witness      string    `json:"witness,omitempty"`
	Prescription string    `json:"prescription,omitempty"`
	Moves        uint64    `json:"moves,omitempty"`
	Position     uint64    `json:"position"`
	// Controlled is true also of a movement that the formulary has not been heard on. Entry is the register's, once there is one.
	Controlled bool  `json:"controlled"`
	Entry      int64 `json:"entry,omitempty"`
	// Remaining is the cabinet's word after a release. Skip, unless zero, is how much less that is than the lines
	// since the bin's last release explain. After a refill it is negative.
	Remaining *int64 `json:"remaining,omitempty"`
	Skip      int64  `json:"skip,omitempty"`

	// isOpen says that nobody knows yet what it takes from its bin. Such an order is not listed.
	isOpen bool
}

// A ledgerPlace is where a line comes.
type ledgerPlace struct {
	Cabinet, Drug   string
	Moves, Position uint64
}

func (l *LedgerLine) place() ledgerPlace { return ledgerPlace{l.Cabinet, l.Drug, l.Moves, l.Position} }

func (p ledgerPlace) compare(q ledgerPlace) int {
	return cmp.Or(cmp.Compare(p.Cabinet, q.Cabinet), cmp.Compare(p.Drug, q.Drug), cmp.Compare(p.Moves, q.Moves), cmp.Compare(p.Position, q.Position))
}

// A ledgerCursor has the last line's place, and what its bin's next release is held against.
type ledgerCursor struct {
	ledgerPlace
	Remaining       *int64
	Taken, Returned int64
	// Since is when the last release was admitted.
	Since time.Time
}

// pass marks a release that skips. A cabinet's count may leave out its movements, or only its returns, which go to a box of their own.
//
// A release is held against the last only if all the lines between them are known. One is not while it is open, and
// one that came after the last release may have expired if that release was admitted no later than gone.
func (c *ledgerCursor) pass(line *LedgerLine, gone time.Time) {
	if c.Cabinet != line.Cabinet || c.Drug != line.Drug {
		*c = ledgerCursor{}
	}
	switch c.ledgerPlace = line.place(); {
	case line.isOpen:
		c.Remaining = nil
	case line.Effect == NewDose:
		c.Taken += line.Quantity
	case line.Kind == Returned:
		c.Returned += line.Quantity
	case line.Remaining != nil:
		if c.Remaining != nil && c.Since.After(gone) {
			if less := *c.Remaining - line.Quantity - *line.Remaining; less != 0 && less != c.Taken {
				line.Skip = less - c.Taken + c.Returned
			}
		}
		c.Remaining, c.Taken, c.Returned, c.Since = line.Remaining, 0, 0, line.AdmittedAt
	}
}

// A ledgerDraft is a page that is being made.
type ledgerDraft struct {
	LedgerQuery
	// A zero time is no bound.
	from, to time.Time
	cursor   ledgerCursor
	// lines has no more than two pages. unseen has those that it does not list, and that may come among or before them.
	lines, unseen []LedgerLine
	edge          *ledgerEdge
	// began is nil until the first records are read, and gone is that of the latest.
	began *once.Horizon
	gone  time.Time
}

func (d *ledgerDraft) see(horizon once.Horizon) {
	d.began, d.gone = cmp.Or(d.began, &horizon), horizon.Gone
}

// isLaterThanRead reports whether the line took its place after the read began. An earlier line of its bin may then have been missed.
func (d *ledgerDraft) isLaterThanRead(line *LedgerLine) bool {
	return d.began != nil && cmp.Or(cmp.Compare(line.Moves, d.began.Moves), cmp.Compare(line.Position, d.began.Position)) > 0
}

// Ledger reads all the hospital's records of that time, and back to the last release of each bin on the page.
func (s Service) Ledger(ctx context.Context, grant once.Grant, q LedgerQuery) (*Ledger, error) {
	d, err := q.draft()
	if err = cmp.Or(s.MayRead(grant, q.Hospital), err); err != nil {
		return nil, err
	}
	scan := once.Scan{Tenant: q.Hospital, What: "ledger", Saw: d.see}
	if !d.to.IsZero() {
		scan.To = d.to.Add(overlap)
	}
	var page *Ledger
	err = s.Scan(ctx, grant, scan, func(r *once.Record[order]) bool {
		if line, isLine := q.lineOf(r); isLine {
			d.add(line)
		}
		return d.reaches(r.AdmittedAt)
	}, func() (shown []once.About) {
		page = d.page()
		for _, line := range page.Lines {
			shown = append(shown, once.About{Subject: line.Patient, ID: line.OrderID})
		}
		return shown
	})
	if err != nil {
		return nil, err
	}
	return page, nil
}

// add is given the latest admitted first.
func (d *ledgerDraft) add(line LedgerLine) {
	isEarly := line.AdmittedAt.Before(d.from)
	switch {
	case d.isLaterThanRead(&line):
	case isEarly && !d.edgeOfPage().takes(&line), line.place().compare(d.cursor.ledgerPlace) <= 0:
	case isEarly, line.isOpen && line.Kind == Released, !d.to.IsZero() && !line.AdmittedAt.Before(d.to):
		d.unseen = append(d.unseen, line)
	default:
		if d.lines = append(d.lines, line); len(d.lines) > 2*d.Limit {
			d.trim()
		}
	}
}

func (d *ledgerDraft) reaches(at time.Time) bool {
	return !at.Before(d.from) || d.edgeOfPage().reaches(at)
}

// edgeOfPage is for when all the lines of its time have come.
func (d *ledgerDraft) edgeOfPage() *ledgerEdge {
	if d.edge == nil {
		lines, hasMore := d.trim()
		d.edge = edgeOf(lines, hasMore, d.from)
	}
	return d.edge
}

func byPlace(a, b LedgerLine) int { return a.place().compare(b.place()) }

func (d *ledgerDraft) trim() (page []LedgerLine, hasMore bool) {
	slices.SortFunc(d.lines, byPlace)
	d.lines = d.lines[:min(len(d.lines), d.Limit+1)]
	return d.lines[:min(len(d.lines), d.Limit)], len(d.lines) > d.Limit
}

func (d *ledgerDraft) page() *Ledger {
	lines, hasMore := d.trim()
	slices.SortFunc(d.unseen, byPlace)
	for i := range lines {
		for ; len(d.unseen) > 0 && byPlace(d.unseen[0], lines[i]) < 0; d.unseen = d.unseen[1:] {
			d.cursor.pass(&d.unseen[0], d.gone)
		}
		d.cursor.pass(&lines[i], d.gone)
	}
	page := &Ledger{Lines: lines}
	if hasMore {
		encoded, _ := json.Marshal(d.cursor) // It has only texts and numbers.
		page.Next = base64.RawURLEncoding.EncodeToString(encoded)
	}
	return page
}

func (q LedgerQuery) draft() (d *ledgerDraft, err error) {
	d = &ledgerDraft{LedgerQuery: q, lines: []LedgerLine{}}
	d.Limit = cmp.Or(q.Limit, once.DefaultListed)
	bound := func(field, text string) time.Time {
		if text == "" {
			return time.Time{}
		}
		at, problem := momentOf(field, text)
		err = cmp.Or(err, problem)
		return time.Unix(0, at.GetNs())
	}
	d.from, d.to = bound("from", q.From), bound("to", q.To)
	if q.Limit < 0 || q.Limit > once.MaxListed {
		err = &once.FieldError{Field: "limit", Problem: fmt.Sprintf("must be from 1 to %d", once.MaxListed)}
	}
	if encoded, problem := base64.RawURLEncoding.DecodeString(q.After); q.After != "" && (problem != nil || json.Unmarshal(encoded, &d.cursor) != nil) {
		err = &once.FieldError{Field: "after", Problem: "must be the next of an earlier page"}
	}
	return d, cmp.Or(err, once.CheckName("cabinet", cmp.Or(q.Cabinet, "any")), once.CheckName("drug", cmp.Or(q.Drug, "any")))
}

// lineOf copies its texts, which point into a whole page of records.
func (q LedgerQuery) lineOf(r *once.Record[order]) (line LedgerLine, isLine bool) {
	o := r.Request
	if cmp.Or(q.Cabinet, o.cabinet) != o.cabinet || drugcode.Canonical(cmp.Or(q.Drug, o.drug)) != o.chartedDrug() {
		return line, false
	}
	line = LedgerLine{
		Cabinet: o.cabinet, Drug: o.chartedDrug(), Kind: Released, OrderID: r.ID, Patient: o.patient, Quantity: o.quantity,
		AdmittedAt: r.AdmittedAt, By: o.by, Prescription: o.prescription, Moves: r.Moves, Position: r.Position,
	}
	var bin release
	if o.isMovement() {
		m := o.asMovement()
		line.Kind, line.Of, line.Witness, line.Effect, line.At = m.Kind, m.OrderId, m.Witness, effectIn(r.Note("effect")), o.happenedAt().UTC()
		line.Prescription = m.countedUnder(r.Note(countedUnder))
		line.isOpen = m.Kind == Taken && line.Effect == ""
	} else if bin.UnmarshalJSON(r.Reply(cabinet)) == nil && bin.Released {
		line.At, line.Remaining = r.MadeAt(cabinet), &bin.Remaining
	} else if line.isOpen = r.EndedAt.IsZero() && r.Position != 0 && r.Reply(cabinet) == nil; !line.isOpen {
		return line, false
	}
	var drug listing
	var entry registerEntry
	_ = entry.UnmarshalJSON(r.Reply(register)) // With no reply it has no entry.
	line.Entry, line.Controlled = entry.Entry, drug.UnmarshalJSON(r.Reply(formulary)) != nil || drug.Controlled || entry.Entry > 0
	for _, text := range []*string{&line.Cabinet, &line.Drug, &line.Kind, &line.OrderID, &line.Of, &line.Patient, &line.By, &line.Witness, &line.Prescription} {
		*text = strings.Clone(*text)
	}
	return line, line.Controlled || !q.OnlyControlled
}
