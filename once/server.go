package once

import (
	"cmp"
	"context"
	"encoding/json"
	"math"
	"time"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/engine/ondisk"
	"larchfield.example/unidose/internal/core/record"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/front/host"
	"larchfield.example/unidose/internal/front/service"
	"larchfield.example/unidose/internal/setup/access"
)

// Server is one running replica, as an application's own doors see it. A door is a way in
// for clients. Every application has the JSON door, and [App.Doors] can add others, which
// translate some protocol into [Server.Submit], [Server.Get], [Server.Cancel] and reads of the state.
//
// Each of those checks the client's [Grant], and tells the trail of who did what, so a door
// can forget neither. They are safe for concurrent use.
type Server[R any] struct {
	rules *rules[R]
	host  *host.Host
}

// Grant is what one client's token allows. Its field Name names the holder. Only the
// library makes one, when a token is shown, and the zero Grant allows nothing.
type Grant = access.Grant

// DefaultWait is how long a client waits for a task unless it says otherwise.
const DefaultWait = service.DefaultWait

// The states of a task, besides [App.Done]. It has not ended in the first two. A task that
// has Failed never has made, and never will make, any call but a [ReadOnly] one.
const (
	Pending  = record.Pending
	InDoubt  = record.InDoubt
	Rejected = engine.Rejected
	Failed   = engine.Failed
)

// Record is a task and what has become of it so far.
type Record[R any] struct {
	Tenant, ID string
	Request    R
	// Resends has the first resend that came through each other door, if this build can read it. See [App.Same].
	Resends []R
	// Cell ran the task, at that Position in its serial order. Moves counts the moves of
	// the tenant between cells before that.
	Cell            string
	Position, Moves uint64
	AdmittedAt      time.Time
	// EndedAt is zero until it has ended.
	EndedAt time.Time
	// PlacedBy is the name in the first sender's grant.
	PlacedBy string
	State    string
	// Reason is why the task was rejected or has failed, and Fault what the rules did wrong.
	Reason, Fault string
	// Overrides is the id of the task that this one overrides, if it does.
	Overrides string
	// Created says that this very Submit admitted the task.
	Created bool
	// Incidents counts the task's, open and closed, in the answer to a read or a resend. Unless it
	// is zero, the record may be wrong, and a door must not say that the task changed nothing.
	Incidents int
	// Raised has the kinds that its rules have given to [Task.Raise].
	Raised []string
	// Override is set in the same answers, if the task has one. It is the last, if that was overridden in turn. A door must tell of it.
	Override *Record[R]

	kept *record.Record
}

// Reply returns the call's reply as the outside system gave it, or nil if there is none.
func (r *Record[R]) Reply(call AnyCall) json.RawMessage {
	for name, kept := range ondisk.CallsOf(&r.kept.Task) {
		if name == call.Name() {
			return kept.Reply
		}
	}
	return nil
}

// MadeAt returns when the attempt that has the call's reply was made, by the cell's time. It is
// zero if there is no reply. The reply itself may have come far later, as from a person.
func (r *Record[R]) MadeAt(call AnyCall) time.Time {
	return r.timeOf(call, (*wire.Call).GetBoundAfterUs)
}

// AnsweredAt is MadeAt for the reply itself.
func (r *Record[R]) AnsweredAt(call AnyCall) time.Time {
	return r.timeOf(call, (*wire.Call).GetAnsweredAfterUs)
}

func (r *Record[R]) timeOf(call AnyCall, afterUS func(*wire.Call) int64) time.Time {
	for name, kept := range ondisk.CallsOf(&r.kept.Task) {
		if name == call.Name() && len(kept.Reply) > 0 {
			// That is measured by the leaders' clocks, which may be wrong.
			madeMS := min(r.kept.AdmittedMs+afterUS(kept)/1000, cmp.Or(r.kept.EndedMs, math.MaxInt64))
			return time.UnixMilli(max(madeMS, r.kept.AdmittedMs)).UTC()
		}
	}
	return time.Time{}
}

// Note returns what the rules gave to [Task.Note] under that name, or nil.
func (r *Record[R]) Note(name string) json.RawMessage { return noteIn(r.kept.Notes, name) }

func noteIn(members []byte, name string) json.RawMessage {
	if len(members) == 0 {
		return nil
	}
	var notes map[string]json.RawMessage
	_ = json.Unmarshal([]byte("{"+string(members)+"}"), &notes) // Damaged notes are none.
	return notes[name]
}

// MarshalJSON returns the record as the JSON door shows it, with its notes and resolutions.
func (r *Record[R]) MarshalJSON() ([]byte, error) { return r.kept.MarshalJSON() }

// Submit admits a request and waits for its task to end. After wait it returns the record
// as it stands. To submit the same request again, to any replica, is always safe, and is
// how to go on waiting. After [ErrOverloaded] or [ErrUnavailable] the request may or may
// not have been admitted. After any other error, this call admitted nothing.
func (s *Server[R]) Submit(ctx context.Context, grant Grant, tenant, id string, request R, wait time.Duration) (*Record[R], error) {
	stored, err := s.toSubmit(ctx, grant, tenant, id, request)
	if err != nil {
		return nil, err
	}
	return s.typed(s.host.Service.Submit(ctx, grant, tenant, id, stored, wait))
}

// toSubmit returns a request's stored form, unless that is refused.
func (s *Server[R]) toSubmit(ctx context.Context, grant Grant, tenant, id string, request R) ([]byte, error) {
	if err := s.MaySubmit(grant, tenant); err != nil {
		return nil, err
	}
	stored, refusal := s.rules.at(s.host.Service.Version()).store(&request)
	return stored, s.host.Service.UnlessResent(ctx, grant, tenant, id, stored, refusal)
}

// Get returns a task's record, in any state, or [ErrNotFound]. It is never stale.
func (s *Server[R]) Get(ctx context.Context, grant Grant, tenant, id string) (*Record[R], error) {
	return s.typed(s.host.Service.Get(ctx, grant, tenant, id))
}

// Sendings returns the request that has an id, and then its first resend through each other
// door, or [ErrNotFound]. It lets a door look into an [ErrTaken], with a grant that may only
// submit or cancel. The trail does not note it, so a door must show its sender nothing of them.
func (s *Server[R]) Sendings(ctx context.Context, grant Grant, tenant, id string) ([]R, error) {
	r, err := s.Holder(ctx, grant, tenant, id)
	if err != nil {
		return nil, err
	}
	return append([]R{r.Request}, r.Resends...), nil
}

// Holder returns the whole record of which Sendings returns a part, on the same terms.
func (s *Server[R]) Holder(ctx context.Context, grant Grant, tenant, id string) (*Record[R], error) {
	return s.typed(s.host.Service.Holder(ctx, grant, tenant, id))
}

// IsOvertaken reports whether a cancellation has waited under the id, for a task that has not come, since that time.
// It is for a door whose settings gave a message that id until then.
func (s *Server[R]) IsOvertaken(ctx context.Context, grant Grant, tenant, id string, since time.Time) (bool, error) {
	return s.host.Service.IsOvertaken(ctx, grant, tenant, id, since)
}

func (s *Server[R]) typed(kept *record.Record, err error) (*Record[R], error) {
	if err != nil {
		return nil, err
	}
	r := &Record[R]{
		Tenant: kept.Tenant, ID: kept.Id, Moves: kept.Moves, AdmittedAt: kept.AdmittedAt(),
		PlacedBy: kept.PlacedBy, State: kept.State(), Reason: kept.FinalReason(), Fault: kept.Fault, Created: kept.Created,
		Incidents: kept.Incidents, Raised: kept.Raised, kept: kept,
	}
	r.Cell, r.Position = engine.SeatOf(&kept.Task)
	if kept.EndedMs != 0 {
		r.EndedAt = time.UnixMilli(kept.EndedMs).UTC()
	}
	if kept.Overriding != nil {
		r.Overrides, _ = engine.FirstOf(kept.Id)
	}
	if err := decodeWhole(kept.Request, &r.Request); err != nil {
		return nil, err
	}
	if kept.Override != nil {
		if r.Override, err = s.typed(kept.Override, nil); err != nil {
			return nil, err
		}
	}
	for _, sending := range kept.Resends {
		if resend := new(R); decodeWhole(sending.Request, resend) == nil {
			r.Resends = append(r.Resends, *resend)
		}
	}
	return r, nil
}

// MaySubmit returns the error with which Submit would refuse the grant, or nil. It lets a
// door refuse a client before it reads what that client sent.
func (s *Server[R]) MaySubmit(grant Grant, tenant string) error {
	return s.host.Service.Allow(grant, access.Submitting, tenant)
}

// MayRead is MaySubmit for Get and for reads of the state.
func (s *Server[R]) MayRead(grant Grant, tenant string) error {
	return s.host.Service.Allow(grant, access.Reading, tenant)
}

// About is as much as a door knows of what a refused request concerned. It may be anything
// that a stranger sent.
type About struct{ Tenant, Subject, ID string }

// NoteRefusal puts a request in the trail if err is [ErrUnauthorized] or [ErrForbidden].
// A [TCPDoor] must call it. For HTTP the library does. what names the kind of request, and
// must be no text of the client's. It returns the error to answer with, which is
// [ErrUnavailable] in place of a refusal that the trail can no longer take.
func (s *Server[R]) NoteRefusal(err error, grant Grant, what string, about About) error {
	return s.host.Service.NoteRefusal(err, grant, what, about.Tenant, about.Subject, about.ID)
}

// NoteRefusedTask is for a submission or a cancellation that a door has refused, and that a resend would not
// mend. It is counted in the metrics, listed by the command refusals, and put in the trail. The reason must be
// one of a few fixed words. detail is what the sender is told, and must quote nothing of the request.
func (s *Server[R]) NoteRefusedTask(grant Grant, about About, reason, detail string) {
	s.host.Service.NoteRefusedTask(grant, about.Tenant, about.Subject, about.ID, reason, detail)
}

// ReasonOf returns the word by which the JSON door counts one of the cell's refusals, such as [ErrTaken], or "".
func (s *Server[R]) ReasonOf(err error) string { return s.host.Service.ReasonOf(err) }

// CheckName returns a [*FieldError] for the field unless the value is fit to be the id of a
// tenant or a task: 1 to 64 of A-Z a-z 0-9 . _ - and not dots alone.
func CheckName(field, value string) error { return app.CheckName(field, value) }

func (r *rules[R]) openDoors(replica any) error {
	server := &Server[R]{r, replica.(*host.Host)}
	for _, table := range r.Readable {
		server.expose(table)
	}
	if r.Doors == nil {
		return nil
	}
	return r.Doors(server)
}
