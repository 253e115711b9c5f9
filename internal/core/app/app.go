// Package app describes an application to the library's own packages, none of which
// knows any particular one. Package once makes the description from a typed App.
package app

import (
	"io/fs"
	"slices"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/outside"
)

// CallsDeferred is what a record says of a parked task, unless its application has words for that.
const CallsDeferred = "its last calls are deferred"

// Definition is all that the library knows of an application.
type Definition struct {
	// Name is that of the binary. It also begins the name of the configuration file and of
	// every metric.
	Name  string
	Words Words
	Rules engine.Rules
	// Done is the state of a task that has succeeded.
	Done string
	// Deferred says in a few words where a task stands whose last calls are deferred.
	Deferred string

	// Overridable lists the reasons for a rejection that can be overridden.
	Overridable []string

	Recovery Recovery
	// Shape takes a call's index in the rules.
	Shape func(call int) CallShape
	// Screen says why a shim must take a reply for a bad one, though the rules can read it.
	Screen func(call int, reply []byte) error

	// Versions has the definition of each version of the rules, oldest first, if there are several. See At.
	Versions []*Definition

	// Parse turns the JSON body of a request into what the rules store. An error that
	// is the client's fault is a *FieldError. If a request comes with it, another build may
	// have admitted that request, so the error stands only if it is not a resend.
	Parse func(tenant, id string, body []byte) (request []byte, err error)
	// Same compares two stored requests as admission does, but plans neither.
	Same func(first, resend []byte) bool
	// Show appends to a JSON object the members that show a stored request, each
	// followed by a comma.
	Show func(object, request []byte) ([]byte, error)
	// Subject returns whom or what a stored request is about, or "".
	Subject func(request []byte) string

	// Event returns the kind of the event of a task in that state, or "" to show none. It is nil if the application has no events.
	Event func(request []byte, state string) string
	// FactWord is the Fact of once.Words.
	FactWord string

	// Dockets has the names of the tables that clients revise.
	Dockets []string
	// Namesakes, unless empty, is the claims' name for the table whose dockets are numbered as tasks are.
	Namesakes string

	// Doors adds the application's own routes and doors to a *host.Host. That type is in a
	// layer above this one.
	Doors func(host any) error
	// Phrases replaces the texts of package service's errors.
	Phrases map[error]string
	// OpenAPI describes the JSON door, and Console holds the console's parts.js. Either may be nil.
	OpenAPI []byte
	Console fs.FS

	Config Config
	// Standins has, by the name of an outside system, what makes a fresh model of it.
	// A system may have none.
	Standins map[string]func(outside.Settings) outside.Model
	// Openers is by the name of an outside system too.
	Openers map[string]Opener
}

// Systems returns the names of the outside systems, in the order of their first calls.
func (d *Definition) Systems() (names []string) {
	for _, call := range d.Rules.Calls() {
		if name := callid.System(call.Name); !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	return names
}

// At returns the application as it was at that version of its rules, or at the nearest that it has.
func (d *Definition) At(version uint32) *Definition {
	if len(d.Versions) == 0 || version == d.Rules.Version() {
		return d
	}
	return d.Versions[d.Rules.At(version).Version()-d.Versions[0].Rules.Version()]
}

// Deferrable returns the systems whose calls may be deferred, unless the configuration says otherwise.
func (d *Definition) Deferrable() (names []string) {
	for _, call := range d.Rules.Calls() {
		if name := callid.System(call.Name); call.Deferrable && !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	return names
}

// Words are the application's own names for things, as they appear in paths, JSON
// fields, flags, settings, metrics and the console. Each is a singular noun in lower
// case, whose plural adds an s.
type Words struct {
	// Tenant is whom a task belongs to, Task what a request becomes, and Subject whom or
	// what a task is about.
	Tenant, Task, Subject string
	// Submitter names the role that may submit tasks, and Resolver the one that may
	// settle calls in doubt.
	Submitter, Resolver string
	// Amended names the member of an incident which says that it added to a history.
	Amended string
}

// FieldError names the field that makes a request bad. It never quotes the value.
type FieldError struct{ Field, Problem string }

func (e *FieldError) Error() string { return e.Field + " " + e.Problem }
