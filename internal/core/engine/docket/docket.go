// Package docket keeps the stored values that clients revise.
//
// A docket has two parts, and each has one kind of writer. Only a revision changes its terms, at once, and so between
// two positions. A task goes by the terms that held at its own, and never waits for them. Only tasks change its
// tally, and they take turns as at any plain value. Both parts are one value, so they move and expire together.
package docket

import (
	"bytes"
	"fmt"
	"slices"

	"larchfield.example/unidose/internal/core/engine/ages"
	"larchfield.example/unidose/internal/core/engine/identity"
	"larchfield.example/unidose/internal/core/engine/planning"
	"larchfield.example/unidose/internal/core/engine/present"
	"larchfield.example/unidose/internal/core/engine/table"
	"larchfield.example/unidose/internal/core/wire"
)

// Mark begins the name of every table of dockets, and of no other.
const Mark = "+"

// IsTable is given a claim's State.
func IsTable(state string) bool { return len(state) > 0 && state[0] == Mark[0] }

// TermsOnly are the tags of a read of the terms. No claim has one, so that read waits for no task. With nil tags it is of the tally.
var TermsOnly = []string{"terms"}

// A Verdict is what the rules make of a change.
type Verdict struct {
	// Refusal, unless empty, says why nothing changes.
	Refusal string
	Terms   []byte
	// KeptFromMS is when the docket's retention begins, unless that has passed.
	KeptFromMS int64
	// Stops says that no task may act under those terms. Subject is whom they are about.
	Stops   bool
	Subject string
	// Only for a docket that is numbered as tasks are: Was is whom it was about before, and Match whether the change means it.
	// A refusal has these too, and the KeptFromMS of the terms that it leaves.
	Was   string
	Match identity.Match
}

// A Change is a revision that has been weighed, and not made.
type Change struct {
	Verdict
	Claim  planning.Claim
	Before *wire.DocketReading
}

// Alters reports whether there is anything to write.
func (c Change) Alters() bool { return !bytes.Equal(c.Terms, c.Before.GetTerms()) }

// IsAbout reports whether the docket was about that subject, by any of its ids.
func (c Change) IsAbout(subject string) bool {
	return subject == c.Was || slices.Contains(c.Before.GetSubject().GetLinked(), subject)
}

// MayBeATasks reports whether a task with the docket's key refuses the change, if its particulars fit.
func (c Change) MayBeATasks(r *wire.Revise) bool {
	return len(r.Particulars) > 0 && c.Was == "" && (c.Subject == "" || r.Bars)
}

// A Store has a cell's dockets. Its methods take their keys in the table.
type Store struct {
	table *table.Table
	now   *present.Cell
	// firstMS is its part of the saved state.
	firstMS *int64
	ages    *ages.Ages
}

// New returns the store that has that saved state.
func New(t *table.Table, state *wire.EngineState, a *ages.Ages) Store {
	return Store{t, new(present.Of(state)), &state.FirstDocketMs, a}
}

// decode returns a docket that points into the bytes.
func (s Store) decode(encoded []byte, into *wire.Docket) {
	if err := into.UnmarshalVTUnsafe(encoded); err != nil {
		s.table.Fail(fmt.Errorf("decoding a docket: %w", err))
	}
}

// load takes one that is past its retention for none, whether or not it has been deleted yet.
func (s Store) load(key []byte, into *wire.Docket) {
	if s.decode(s.table.GetRecent(key), into); into.KeptFromMs <= s.ages.LapsedMS() {
		*into = wire.Docket{KeptFromMs: into.KeptFromMs}
	}
}

// change stores what edit makes of a docket.
func (s Store) change(key []byte, edit func(*wire.Docket)) {
	d := &wire.Docket{}
	s.load(key, d)
	formerMS := d.KeptFromMs
	edit(d)
	d.KeptFromMs = max(d.KeptFromMs, s.now.MS())
	s.put(key, d, formerMS)
}

// AppendPart appends a wire.DocketReading, with the part that the tags name, for the task at that position.
func (s Store) AppendPart(to []byte, tenant string, key []byte, tags []string, position uint64) []byte {
	var d wire.Docket
	var part wire.DocketReading
	if s.load(key, &d); tags == nil {
		part.Tally, part.AmendedMs = d.Tally, timesOf(d.Amendments)
	} else {
		part.Terms, part.RestoredMs = termsAt(&d, position), s.ages.LostUntilMS(tenant)
	}
	to = append(to, make([]byte, part.SizeVT())...)
	_, _ = part.MarshalToSizedBufferVT(to) // Only foreign message types can fail to encode.
	return to
}

func termsAt(d *wire.Docket, position uint64) []byte {
	for _, former := range d.Former {
		if position <= former.Through {
			return former.Terms
		}
	}
	return d.Terms
}

func timesOf(amendments []*wire.Amendment) (admittedMS []int64) {
	for _, amendment := range amendments {
		admittedMS = append(admittedMS, amendment.AdmittedMs)
	}
	return admittedMS
}

// Terms returns only those of a docket, as they are now.
func (s Store) Terms(key []byte) []byte {
	var d wire.Docket
	s.load(key, &d)
	return d.Terms
}

// Read returns a docket as it is now, and whom it is about.
func (s Store) Read(tenant string, key []byte) (_ *wire.DocketReading, subject string) {
	d := &wire.Docket{}
	s.load(key, d)
	return &wire.DocketReading{Terms: d.Terms, RestoredMs: s.ages.LostUntilMS(tenant), Tally: d.Tally, AmendedMs: timesOf(d.Amendments), Revision: d.Revision}, d.Subject
}

// Revise gives a docket the verdict's terms. It is told the tenant's count of moves, and in order the positions of the tasks that hold the docket.
func (s Store) Revise(key []byte, verdict Verdict, moves uint64, holders []uint64) {
	s.change(key, func(d *wire.Docket) {
		var former []*wire.FormerTerms
		for _, position := range holders {
			terms := termsAt(d, position)
			if last := len(former) - 1; last >= 0 && bytes.Equal(former[last].Terms, terms) {
				former[last].Through = position
			} else {
				former = append(former, &wire.FormerTerms{Through: position, Terms: terms})
			}
		}
		d.Terms, d.Former, d.KeptFromMs, d.Subject = verdict.Terms, former, verdict.KeptFromMS, verdict.Subject
		d.Revision = &wire.Revision{Number: d.Revision.GetNumber() + 1, Moves: moves, Position: s.now.LastPosition()}
	})
}

// TallyChange returns the value of a task's change. The docket is then kept from no earlier than that time.
func TallyChange(tally []byte, keptFromMS int64) []byte {
	return wire.Marshal(&wire.Docket{Tally: tally, KeptFromMs: keptFromMS})
}

// SetTally takes a TallyChange.
func (s Store) SetTally(key, change []byte) {
	var changed wire.Docket
	s.decode(change, &changed)
	s.change(key, func(d *wire.Docket) { d.Tally, d.KeptFromMs = changed.Tally, max(d.KeptFromMs, changed.KeptFromMs) })
}

// Amend notes the incident's task, which must have no amendment for it yet.
func (s Store) Amend(key []byte, incident *wire.Incident) {
	s.change(key, func(d *wire.Docket) {
		d.Amendments = append(d.Amendments, &wire.Amendment{Incident: incident.Id, AdmittedMs: incident.AdmittedMs})
	})
}

// Retract undoes Amend.
func (s Store) Retract(key []byte, incident string) {
	var d wire.Docket
	isOfIt := func(a *wire.Amendment) bool { return a.Incident == incident }
	if s.load(key, &d); slices.ContainsFunc(d.Amendments, isOfIt) {
		s.change(key, func(d *wire.Docket) { d.Amendments = slices.DeleteFunc(d.Amendments, isOfIt) })
	}
}

// IsSound checks a docket that comes from another cell.
func IsSound(encoded []byte) bool { return new(wire.Docket).UnmarshalVTUnsafe(encoded) == nil }

// Adopt stores one that IsSound. Its former terms were for that cell's tasks, which have all ended by the hand-over.
func (s Store) Adopt(key, encoded []byte) {
	if len(encoded) == 0 {
		s.table.Set(string(key), nil)
		return
	}
	var held, adopted wire.Docket
	s.decode(s.table.Get(string(key)), &held)
	s.decode(encoded, &adopted)
	adopted.Former, adopted.KeptFromMs = nil, max(1, adopted.KeptFromMs)
	s.put(key, &adopted, held.KeptFromMs)
}

// ClaimsOf returns the docket, if any, whose revision a name's entry tells of.
func ClaimsOf(entry *wire.NameEntry) []planning.Claim {
	if revised := entry.GetRevised(); revised != nil {
		return []planning.Claim{{State: revised.State, Key: revised.Key}}
	}
	return nil
}

// TrailID names a docket in the trail. No task's id has a slash.
func TrailID(claim planning.Claim) string { return claim.State[len(Mark):] + "/" + claim.Key }

// EventOf returns what the trail is told of a revision.
func EventOf(r *wire.Revise, claim planning.Claim, subject string) *wire.Event {
	return &wire.Event{Action: wire.Event_CHANGED, What: r.What, By: r.By, Door: r.Door, Why: r.Why, Tenant: r.Tenant, Subject: subject, Id: TrailID(claim)}
}
