package subjects

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"larchfield.example/unidose/internal/core/engine/docket"
	"larchfield.example/unidose/internal/core/engine/ondisk"
	"larchfield.example/unidose/internal/core/wire"
)

const (
	// MaxIDs bounds those of one subject, and maxLinks those that name one id.
	MaxIDs, maxLinks = 32, 64
	// maxCutOffs are kept for each id. They are only shown.
	maxCutOffs = 32
	// CutOffLasts is how long after its time the retention of a cut-off begins. It may stop terms that start a year later, and last
	// for another. A link is kept for good.
	CutOffLasts = 2 * 366 * 24 * time.Hour
	forGoodMS   = math.MaxInt64 / 2
)

// An Outcome is the new docket of one id.
type Outcome struct {
	ID string
	docket.Verdict
}

// A draft has the subjects that a change has looked at.
type draft struct {
	*Store
	tenant string
	byID   map[string]*wire.Subject
}

func (d draft) of(id string) *wire.Subject {
	if d.byID[id] == nil {
		d.byID[id] = cmp.Or(d.load(d.tenant, id), &wire.Subject{})
	}
	return d.byID[id]
}

// Weigh returns, in order, the dockets that a revision alters, or why it is refused. It stores nothing.
func (s *Store) Weigh(r *wire.Revise) (altered []Outcome, refusal string) {
	change, d := &wire.SubjectChange{}, draft{s, r.Tenant, map[string]*wire.Subject{}}
	switch {
	case change.UnmarshalVT(r.Change) != nil, r.Key == "", (change.Other == "") == (change.CutOff == ""):
		return nil, "it is neither a link nor a cut-off"
	case change.CutOff != "":
		d.cutOff(r.Key, &wire.CutOff{Name: change.CutOff, AtNs: r.DatedNs, By: r.By, Why: r.Why, Reach: change.Reach})
	case change.Other != r.Key:
		refusal = d.link(r, change)
	}
	if refusal = cmp.Or(refusal, d.regroup(r.Key), d.regroup(cmp.Or(change.Other, r.Key))); refusal != "" {
		return nil, refusal
	}
	for _, id := range slices.Sorted(maps.Keys(d.byID)) {
		subject := d.byID[id]
		if terms := wire.Marshal(subject); !bytes.Equal(terms, wire.Marshal(cmp.Or(s.load(r.Tenant, id), &wire.Subject{}))) {
			altered = append(altered, Outcome{id, docket.Verdict{Terms: terms, KeptFromMS: keptFromMS(subject)}})
		}
	}
	return altered, ""
}

func keptFromMS(subject *wire.Subject) int64 {
	if len(subject.Links) > 0 {
		return forGoodMS
	}
	return subject.Latest.GetAtNs()/ondisk.NsPerMS + CutOffLasts.Milliseconds()
}

// cutOff lets the latest time under a name stand, since what a cut-off has stopped stays so.
func (d draft) cutOff(id string, cut *wire.CutOff) {
	subject := d.of(id)
	hasName := func(other *wire.CutOff) bool { return other.Name == cut.Name }
	share(subject, append(AllCutOffs(subject), cut))
	if i := slices.IndexFunc(subject.CutOffs, hasName); i >= 0 {
		cut = summed(subject.CutOffs[i], cut)
	}
	all := append(slices.DeleteFunc(subject.CutOffs, hasName), cut)
	slices.SortFunc(all, compareCutOffs)
	subject.CutOffs = all[max(0, len(all)-maxCutOffs):]
}

// LinkTo returns nil if no link has named both.
func LinkTo(subject *wire.Subject, other string) *wire.SubjectLink {
	if i := slices.IndexFunc(subject.Links, func(link *wire.SubjectLink) bool { return link.Other == other }); i >= 0 {
		return subject.Links[i]
	}
	return nil
}

// replaces is the rule for a pair of ids: the latest of its links and undoings holds, and in a tie the link.
// So the same changes leave the same link, in whatever order and however often they come.
func replaces(said, held *wire.SubjectLink) bool {
	switch {
	case held == nil:
		return true
	case said.AsOfNs != held.AsOfNs:
		return said.AsOfNs > held.AsOfNs
	}
	return held.Undone && held.Dated && !said.Undone
}

// link keeps an undoing that has overtaken its link too.
func (d draft) link(r *wire.Revise, change *wire.SubjectChange) (refusal string) {
	said := func(other string) *wire.SubjectLink {
		return &wire.SubjectLink{
			Other: other, AsOfNs: r.DatedNs, Undone: change.Undo, By: r.By, Why: r.Why,
			Dated: true, Moves: d.homes.Moves(d.tenant), Position: d.now.LastPosition(),
		}
	}
	if !replaces(said(change.Other), LinkTo(d.of(r.Key), change.Other)) {
		return ""
	}
	for _, ends := range [...][2]string{{r.Key, change.Other}, {change.Other, r.Key}} {
		subject := d.of(ends[0])
		others := slices.DeleteFunc(subject.Links, func(link *wire.SubjectLink) bool { return link.Other == ends[1] })
		if len(others) == maxLinks {
			return fmt.Sprintf("one of those ids has had %d links, which is the most", maxLinks)
		}
		subject.Links = append(others, said(ends[1]))
	}
	return ""
}

// regroup tells each id that can be reached from this one of the others, and of their cut-offs.
func (d draft) regroup(id string) (refusal string) {
	ids := []string{id}
	var cutOffs []*wire.CutOff
	for i := 0; i < len(ids); i++ {
		cutOffs = append(cutOffs, AllCutOffs(d.of(ids[i]))...)
		for _, link := range d.of(ids[i]).Links {
			if !link.Undone && !slices.Contains(ids, link.Other) {
				ids = append(ids, link.Other)
			}
		}
	}
	if len(ids) > MaxIDs {
		return fmt.Sprintf("that would link over %d ids", MaxIDs)
	}
	slices.Sort(ids)
	shared := &wire.Subject{}
	share(shared, cutOffs)
	for i, id := range ids {
		d.of(id).Linked, d.of(id).Latest, d.of(id).Earlier = slices.Concat(ids[:i], ids[i+1:]), shared.Latest, shared.Earlier
	}
	return refuseTooMany(shared)
}
