package once

import (
	"cmp"
	"context"
	"slices"
	"time"

	"larchfield.example/unidose/internal/core/engine/subjects"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/front/service"
)

// Subjects lets clients link the ids of one subject, and cut off its tasks. See [Plan.About] and [Server.ChangeSubject].
type Subjects[R any] struct {
	// Histories are those whose keys are subjects. A task must claim one of them under its own. It adds entries
	// under that id, and reads those of all linked ids, in the order of their admissions. So does a client.
	Histories []AnyTable
	// As returns the request as if it named another id of its subject. [App.Match] is then asked of each.
	As func(request R, subject string) R
}

// Subject is what a task goes by. It is zero if no client has said anything of its subject.
type Subject struct {
	// Linked has its other ids, in order.
	Linked []string
	// AllCutOffs has those of every id that it is, or has been, linked with, the latest last. CutOff is the time of that one.
	// Of over 256 that are not Narrow, the oldest are given as one that is Final and has no name. A task has only those that can bear on it.
	AllCutOffs []CutOff
	CutOff     time.Time
}

// A CutOff is an event that cancels the tasks of a subject which are dated before it. A docket's rules may take it for a stop.
type CutOff struct {
	Name  string
	At    time.Time
	Reach Reach
}

// Reach says how much a cut-off ends.
type Reach int32

const (
	// Usual cancels every task that is dated before the cut-off.
	Usual = Reach(wire.CutOff_USUAL)
	// Narrow passes over the tasks that [DocketRules.Spares] says it does.
	Narrow = Reach(wire.CutOff_NARROW)
	// Final is Usual to the library. It tells a docket's rules that the subject itself has ended.
	Final = Reach(wire.CutOff_FINAL)
)

func subjectOf(standing *wire.Subject) Subject {
	subject := Subject{Linked: slices.Clone(standing.GetLinked())}
	for _, cut := range subjects.AllCutOffs(standing) {
		subject.CutOff = time.Unix(0, cut.AtNs).UTC()
		subject.AllCutOffs = append(subject.AllCutOffs, CutOff{cut.Name, subject.CutOff, Reach(cut.Reach)})
	}
	return subject
}

// Subject returns the task's, as it was at the task's place in the serial order.
func (t *Task) Subject() Subject { return subjectOf(t.task.Subject()) }

// A SubjectChange has either Other or CutOff.
type SubjectChange struct {
	// Query names the subject by its Key. Its Wait is for the tasks that go by the former state.
	Query
	// Other is an id to link it with. Links have no direction, are transitive, and are kept for good.
	// Undo takes back the link between just these two, and must be Dated. The latest of a pair's changes holds, and in a tie the link.
	Other string
	Undo  bool
	// CutOff names an event that cancels each task of the subject which is dated before it, whenever that comes.
	// It is kept for two years and a retention. Nothing takes it back, so under one name the latest date holds.
	CutOff string
	Reach  Reach
	// Roles, Dated and Why are as in a [Revision].
	Roles []Role
	Dated time.Time
	Why   string
}

// A SubjectReading is a subject as a client may see it. It respects real time.
type SubjectReading struct {
	Subject
	// Links and CutOffs have those that name this very id, by the other id and by their own names. Only 32 cut-offs are kept.
	Links, CutOffs map[string]Said
	// Unsettled says that a task may yet act by former links, or though it is cut off: mostly, that its call is out.
	Unsettled bool
}

// Said is a link or a cut-off. By is the name in its sender's grant.
type Said struct {
	Dated   time.Time
	By, Why string
	Undone  bool
	// A link came after the task with that count of Moves and that Position, and before the next.
	Moves, Position uint64
	// Reach is the widest that a cut-off has been given.
	Reach Reach
}

// ChangeSubject is [Docket.Revise] for a subject. A link that would join over 32 ids, or a change that would make
// over 2,048 [Narrow] cut-offs, gets a [*ConflictError].
func (s *Server[R]) ChangeSubject(ctx context.Context, grant Grant, c SubjectChange) (*SubjectReading, error) {
	word := s.host.Service.App.Words.Subject
	if err := cmp.Or(s.MayRevise(grant, c.Tenant, c.Roles...), CheckName(word, c.Key), CheckName("name", cmp.Or(c.Other, c.CutOff))); err != nil {
		return nil, err
	}
	if c.Undo && c.Dated.IsZero() {
		return nil, &FieldError{Field: "date", Problem: "is required, or a resend could undo a later link"}
	}
	change := wire.Marshal(&wire.SubjectChange{Other: c.Other, Undo: c.Undo, CutOff: c.CutOff, Reach: wire.CutOff_Reach(c.Reach)})
	return typedSubject(s.host.Service.Revise(ctx, grant, service.Change{DocketQuery: subjectQuery(c.Query), Encoded: change, Dated: c.Dated, Why: c.Why}))
}

// ReadSubject waits for no task.
func (s *Server[R]) ReadSubject(ctx context.Context, grant Grant, q Query) (*SubjectReading, error) {
	if err := cmp.Or(s.MayRead(grant, q.Tenant), CheckName(s.host.Service.App.Words.Subject, q.Key)); err != nil {
		return nil, err
	}
	return typedSubject(s.host.Service.ReadDocket(ctx, grant, subjectQuery(q)))
}

func subjectQuery(q Query) service.DocketQuery {
	judge := func(*wire.DocketReading) (stops bool, subject string) { return true, q.Key }
	return service.DocketQuery{Tenant: q.Tenant, Claim: subjects.Claim(q.Key), What: cmp.Or(q.What, "subject"), Wait: q.Wait, Judge: judge}
}

func typedSubject(reading *wire.DocketReading, err error) (*SubjectReading, error) {
	kept := &wire.Subject{}
	if err = cmp.Or(err, kept.UnmarshalVT(reading.GetTerms())); err != nil {
		return nil, err
	}
	shown := &SubjectReading{Subject: subjectOf(kept), Links: map[string]Said{}, CutOffs: map[string]Said{}, Unsettled: reading.Busy}
	for _, link := range kept.Links {
		shown.Links[link.Other] = Said{Dated: time.Unix(0, link.AsOfNs).UTC(), By: link.By, Why: link.Why, Undone: link.Undone, Moves: link.Moves, Position: link.Position}
	}
	for _, cut := range kept.CutOffs {
		shown.CutOffs[cut.Name] = Said{Dated: time.Unix(0, cut.AtNs).UTC(), By: cut.By, Why: cut.Why, Reach: Reach(cut.Reach)}
	}
	return shown, nil
}

func (r *rules[R]) BySubject() []string { return r.bySubject }

func (p *program[R]) MatchAs(subject, id string, particulars []string) Match {
	defer contain("Match", nil)
	if app := p.rules.App; app.Match != nil && app.Subjects.As != nil && !p.Plan().Unknown {
		return app.Match(id, slices.Clone(particulars), app.Subjects.As(p.lend(), subject))
	}
	return NoMatch
}

func (r *rules[R]) Spares(state string, of *wire.DocketReading, cutOff string) bool {
	defer contain("a docket's rules", nil)
	return slices.ContainsFunc(r.Dockets, func(d AnyDocket) bool { return d.table() == state && d.spares(of, cutOff) })
}

func (d *Docket[T, U]) spares(of *wire.DocketReading, cutOff string) bool {
	terms, err := decodeOrZero[T](of.Terms)
	return err == nil && d.rules.Spares != nil && d.rules.Spares(terms, cutOff)
}
