package once

import (
	"cmp"

	"larchfield.example/unidose/internal/core/app"
)

// Words are an application's own names for things, as they appear in paths, JSON fields,
// flags, settings, metrics and the console. Each is a singular noun in lower case, whose
// plural adds an s.
type Words struct {
	// Tenant is whom a task belongs to, Task what a request becomes, and Subject whom or
	// what a task is about. The defaults are "tenant", "task" and "subject".
	Tenant, Task, Subject string
	// Submitter names the role that may submit tasks, and Resolver the one that may settle
	// calls in doubt. The defaults are "submitting" and "resolving".
	Submitter, Resolver string
	// Amended names the member of an incident which says that [App.Amend] added to a
	// history. The default is "amended".
	Amended string
	// Fact names the wildcard that has a fact's id in a route of the application's, so that the trail has its refusals. The default is "fact".
	Fact string
}

// FieldError refuses a request for one of its fields. Its Problem must not quote the value.
type FieldError = app.FieldError

// Definition returns the application in the form that the library's own packages run. It
// panics if the application is not well formed.
func (a *App[R]) Definition() *app.Definition {
	w := a.Words
	words := app.Words{
		Tenant: cmp.Or(w.Tenant, "tenant"), Task: cmp.Or(w.Task, "task"), Subject: cmp.Or(w.Subject, "subject"),
		Submitter: cmp.Or(w.Submitter, "submitting"), Resolver: cmp.Or(w.Resolver, "resolving"),
		Amended: cmp.Or(w.Amended, "amended"),
	}
	for _, word := range []string{words.Tenant, words.Task, words.Subject, words.Submitter, words.Resolver, words.Amended} {
		mustBeName(word)
	}
	mustDiffer(words.Tenant, words.Task, words.Subject)
	mustDiffer(words.Submitter, words.Resolver, "reading", "admin")
	all := a.allRules(a.recordFields(words))
	versions := make([]*app.Definition, len(all))
	for i, rules := range all {
		if versions[i] = rules.App.define(words, rules); len(all) > 1 {
			versions[i].Versions = versions
		}
	}
	return versions[len(all)-1]
}

func (a *App[R]) define(words app.Words, rules *rules[R]) *app.Definition {
	return &app.Definition{
		Name: a.Name, Words: words, Rules: rules, Done: rules.done, Deferred: cmp.Or(a.Deferred, app.CallsDeferred),
		Parse: a.parser(words), Same: rules.same, Show: a.shower(), Subject: a.subject, Event: a.eventKinds(), FactWord: cmp.Or(a.Words.Fact, "fact"), Overridable: a.Overridable,
		Dockets: a.docketNames(), Namesakes: a.namesakes(), Doors: rules.openDoors, Phrases: a.Phrases, OpenAPI: a.OpenAPI, Console: a.Console,
		Standins: a.standins(), Openers: a.openers(), Recovery: a.recovery(), Shape: a.shapeOf, Screen: a.screen, Config: a.Config.definition(),
	}
}
