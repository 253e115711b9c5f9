package service

import (
	"cmp"
	"context"
	"encoding/json"
	"time"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/record"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/setup/access"
)

// Doubt is a call that may or may not have been performed. It is shown with its task's request.
type Doubt struct {
	Call     string `json:"call"`
	System   string `json:"system"`
	Cell     string `json:"cell"`
	Position uint64 `json:"position"`
	// Instance names the system's instance that the call went to. It is empty for the unnamed one.
	Instance string `json:"instance,omitempty"`
	// Lane tells reconcile which calls keep their order.
	Lane string `json:"lane,omitempty"`
	// Behind has the first few tasks that wait for it.
	Behind []string `json:"behind"`
	// Reply, if there is one, is what the system said, perhaps without its long members. It
	// proves that the call was performed, and a resolution must agree with it.
	Reply json.RawMessage `json:"reply,omitempty"`
	// NeedsNobody says that the call changes nothing, and that its task fails if no reply comes.
	NeedsNobody bool `json:"needs_nobody,omitempty"`
	// AddressChanged says that the call went to another address than its system has now, and that settle can't clear it.
	AddressChanged bool `json:"address_changed,omitempty"`
	// IfVoid says what follows if the call is now resolved as never performed. With "sent_again"
	// it is. With "fails" nothing is sent, and the task fails. With "earlier_stands" nothing
	// is sent, because an incident proves that an earlier attempt was performed.
	IfVoid string `json:"if_void"`
	// ResendUntil, unless nil, is when "sent_again" turns into "fails". Our encoder ignores omitzero.
	ResendUntil *time.Time `json:"resend_until,omitempty"`
	// Redeliveries counts the times that the call has been sent again under its idempotency key.
	Redeliveries uint32 `json:"redeliveries,omitempty"`
	// ListedUS is when this list was made, by the leader's clock.
	ListedUS int64 `json:"listed_us"`
}

// Doubts lists this cell's calls in doubt at the grant's tenants, oldest first.
// With a system or SYSTEM/INSTANCE named, it lists only that one's.
func (s Service) Doubts(ctx context.Context, grant access.Grant, system string) ([]json.RawMessage, error) {
	if !grant.Has(access.Resolving) {
		return nil, ErrForbidden
	}
	return s.doubts(ctx, grant, "", func(doubt engine.Doubt) bool {
		return system == "" || system == doubt.System || system == wire.Label(doubt.System, doubt.Instance)
	})
}

// DoubtsOf lists one task's calls in doubt.
func (s Service) DoubtsOf(ctx context.Context, grant access.Grant, tenant, id string) ([]json.RawMessage, error) {
	if err := s.allowTask(grant, access.Resolving, tenant, id); err != nil {
		return nil, err
	}
	return s.doubts(ctx, grant, tenant, func(doubt engine.Doubt) bool { return isCallOf(doubt.Call, tenant, id) })
}

// doubts is refused if it names a tenant that this cell does not own.
func (s Service) doubts(ctx context.Context, grant access.Grant, tenant string, wanted func(engine.Doubt) bool) ([]json.RawMessage, error) {
	var all []engine.Doubt
	var listedUS int64
	var events []*wire.Event
	doubts := []json.RawMessage{}
	// The tasks in doubt are in memory, so only the loop can list them.
	err := s.scan(ctx, grant, tenant, func(e *engine.Engine) { all, listedUS = e.Doubts(), e.StampUS() }, func(*engine.View) (int, error) {
		for _, doubt := range all {
			task, err := record.Decode(s.App, doubt.Record)
			if err != nil {
				return 0, err
			}
			if !grant.Covers(task.Tenant) || !wanted(doubt) {
				continue
			}
			var deadline *time.Time
			if doubt.DeadlineMS != 0 {
				deadline = new(time.UnixMilli(doubt.DeadlineMS).UTC())
			}
			shown, err := record.WithRequest(s.App, Doubt{
				Call: doubt.Call, System: doubt.System, Instance: doubt.Instance, Lane: doubt.Lane, Cell: task.Cell, Position: task.Position,
				Behind: append([]string{}, doubt.Behind...), Reply: doubt.Reply, NeedsNobody: doubt.NeedsNobody, AddressChanged: doubt.AddressChanged, ListedUS: listedUS,
				IfVoid: doubt.IfVoid, ResendUntil: deadline, Redeliveries: doubt.Redeliveries,
			}, task.Tenant, task.Id, task.Request)
			if err != nil {
				return 0, err
			}
			doubts, events = append(doubts, shown), append(events, eventOf(grant, "doubt", task.Tenant, task.Subject(), task.Id))
		}
		return sizeOf(doubts), nil
	})
	if err == nil {
		err = s.noteList(ctx, events)
	}
	if err != nil {
		return nil, err
	}
	return doubts, nil
}

// Resolution is a person's word on one call in doubt. It has either the reply
// that the call got, or Void: the call never happened and never will.
type Resolution struct {
	Call  string          `json:"call"`
	Reply json.RawMessage `json:"reply,omitempty"`
	Void  bool            `json:"void,omitempty"`
	Why   string          `json:"why"`
	// Instance names the instance that was checked. The resolution is refused unless that is the Doubt's.
	Instance string `json:"instance,omitempty"`
	// Logged says that the reply is copied from the system's log.
	Logged bool `json:"logged,omitempty"`
	// Redeliveries is the Doubt's, as it was listed before the system was checked. A void
	// is refused if there have been more, since any of them may have performed the call.
	Redeliveries uint32 `json:"redeliveries,omitempty"`
}

// Resolve puts a resolution into the log, in the name of the grant.
func (s Service) Resolve(ctx context.Context, grant access.Grant, tenant, id string, r Resolution) error {
	if err := s.Allow(grant, access.Resolving, tenant); err != nil {
		return err
	}
	switch {
	case !isCallOf(r.Call, tenant, id):
		return s.badField("call", "is not a call of this {task}")
	case r.Void == (len(r.Reply) > 0):
		return s.badField("reply", "or void is required, and not both")
	case r.Void && r.Logged:
		return s.badField("logged", "goes only with a reply")
	}
	if err := cmp.Or(s.checkWhy(r.Why), checkInstance(r.Instance)); err != nil {
		return err
	}
	resolve := &wire.Resolve{Reply: &wire.Reply{Call: r.Call, Body: r.Reply}, By: grant.Name, Why: r.Why, Logged: r.Logged, Redeliveries: r.Redeliveries, Instance: r.Instance}
	command := &wire.Command{Kind: &wire.Command_Resolve{Resolve: resolve}}
	return s.refusal(s.Replica.Do(ctx, &replica.Request{Tenant: tenant, Command: command}, DefaultWait))
}

// checkInstance takes "" for the unnamed one.
func checkInstance(name string) error {
	if name == "" {
		return nil
	}
	return app.CheckName("instance", name)
}

func isCallOf(call, tenant, id string) bool {
	callsTenant, callsID, _ := callid.Parse(call)
	return callsTenant == tenant && callsID == id
}
