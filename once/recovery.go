package once

import (
	"encoding/json"
	"slices"
	"time"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine/ondisk"
	"larchfield.example/unidose/internal/core/wire"
)

// Recovery helps people to settle calls in doubt, and to recover a cell that was restored from
// old disks. The commands reconcile and resolve work for any application without it, but only
// Rebuild can bring back a task that a cell has forgotten. Without it, each call of such a task
// becomes an incident, and its id is refused as taken.
type Recovery struct {
	// Rebuild returns the request, of the App's type, of a forgotten task that made the call with
	// this request at this time. It returns nil for a call that does not say enough. Like the
	// rules it must be deterministic, and App.Same should overlook what a log can't give back.
	// If the system's mapping leaves out fields that Rebuild reads, the request's member "unsent" lists them.
	Rebuild func(call string, request json.RawMessage, at time.Time) any
	// Sent returns the members of a call's request, as far as they follow from the task's request, of the App's type,
	// and from its replies, by the names of their calls. With it, reconcile finds a system that did other than it was
	// asked. It must be deterministic, and may return nil.
	Sent func(call string, request any, replies map[string]json.RawMessage) map[string]any
	// Noted has, by a call's name, further members of its request. The rules keep each in a [Task.Note] of the same name,
	// since it depends on another task.
	Noted map[string][]string
	// Outlasts reports whether a call with this request counts toward something for longer than retention, such as a tally.
	// With it, unfence brings back a forgotten task that made such a call, however old the task is.
	Outlasts func(call string, request json.RawMessage) bool
	// Follows has, by a call's name, another whose reply the rules always have before they make
	// it. Logs that have the first and lack the second are not whole.
	Follows map[string]string
	// Owes reports whether a task that has had these replies, by the names of their calls, is sure
	// to make the named call. With it, unfence refuses logs that may have lost such a call, and says
	// when one is too old to be made. Given the replies of all the calls that Follows puts before
	// that one, it must report false only if the task will not make it.
	Owes func(call string, replies map[string]json.RawMessage) bool
	// Ends reports whether a task makes no further call after this reply to a harmless one. Without it,
	// unfence takes any such reply for a sign that an empty log of the call that Follows it is not whole.
	Ends func(call string, reply json.RawMessage) bool

	// Unlogged names the facts, revisions and changes of subjects that the App takes, such as "refunds and mandates".
	// With it, unfence names the lost time, whose senders must send those again.
	Unlogged string

	// Counts has, by the name of an outside system, a count that its replies carry.
	Counts map[string]Count

	// Details are what a person may find out about a call, such as a balance. Each becomes
	// a flag of the resolve command, in place of its flag --reply.
	Details []Detail
	// ReplyByHand makes the reply that was lost from the details that were given, by their
	// names. It should refuse details that don't fit the call or don't say enough, and never
	// fill in a default. The reply is ignored if the call was not performed.
	ReplyByHand func(call string, performed bool, details map[string]int) (reply any, err error)

	// DoubtColumns and IncidentColumns name the JSON members, such as fields of the request,
	// that the commands doubts and incidents show in their tables.
	DoubtColumns, IncidentColumns []string
}

// Count is a number that a system's replies carry from one call of a lane to the next,
// such as a balance or the number of an entry. Where it skips, the system's action log
// lacks a line. Reconcile then won't take a call's absence from that log as proof that
// the call was never performed. The lanes of different tenants may be followed at the same time.
type Count struct {
	// Lane returns the lane that [Call.InOrder] was given for the call with this request.
	Lane func(request json.RawMessage) string
	// Follow is called once for a lane. The function that it returns is shown each of the
	// lane's performed calls, in the log's order, and reports whether the count skipped just
	// before that call. It must not keep the bytes.
	Follow func() (skipped func(request, reply json.RawMessage) bool)
}

// Detail is a whole number that a person may give about a call in doubt.
type Detail struct {
	// Name and Usage are those of its flag.
	Name, Usage string
	// Switch says that the flag takes no number, and stands for 1.
	Switch bool
}

func (a *App[R]) recovery() app.Recovery {
	r := app.Recovery{
		ReplyFields: map[string][]string{}, Counts: map[string]app.Count{}, ReplyByHand: a.Recovery.ReplyByHand,
		Rebuilds: a.Recovery.Rebuild != nil, Unlogged: a.Recovery.Unlogged, Owes: a.Recovery.Owes, Ends: a.Recovery.Ends, Outlasts: a.Recovery.Outlasts,
		DoubtColumns: a.Recovery.DoubtColumns, IncidentColumns: a.Recovery.IncidentColumns,
	}
	var names, systems []string
	for _, call := range a.Calls {
		names = append(names, call.Name())
		r.ReplyFields[call.Name()], systems = call.replyFields(), append(systems, callid.System(call.Name()))
	}
	for system, count := range a.Recovery.Counts {
		if !slices.Contains(systems, system) || count.Lane == nil || count.Follow == nil {
			panic("once: the count of " + system + " needs a Lane, a Follow and a call to that system")
		}
		r.Counts[system] = app.Count(count)
	}
	for later, earlier := range a.Recovery.Follows {
		if !slices.Contains(names, later) || !slices.Contains(names, earlier) {
			panic("once: Follows names " + later + " and " + earlier + ", which must both be in App.Calls")
		}
	}
	for _, detail := range a.Recovery.Details {
		r.Details = append(r.Details, app.Detail(detail))
	}
	if (len(r.Details) == 0) != (r.ReplyByHand == nil) {
		panic("once: Details and ReplyByHand need each other")
	}
	return r
}

func (r *rules[R]) Sent(call int, task *wire.Task) string {
	var request R
	defer contain("Sent", nil)
	if r.Recovery.Sent == nil || decodeWhole(task.Request, &request) != nil {
		return ""
	}
	replies := map[string]json.RawMessage{}
	for name, made := range ondisk.CallsOf(task) {
		replies[name] = made.Reply
	}
	members := r.Recovery.Sent(r.specs[call].Name, request, replies)
	if len(members) == 0 {
		return ""
	}
	for _, name := range r.Recovery.Noted[r.specs[call].Name] {
		if note := noteIn(task.Notes, name); note != nil {
			members[name] = note
		}
	}
	encoded, _ := json.Marshal(members)
	return string(encoded)
}
