package cli

import (
	"cmp"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine"
)

// Help is a command's help. A part that is empty stays as it was.
type Help struct{ Long, Example string }

// reword puts the application's words into the help of every command. Besides those of
// [app.Definition.Say], the help may use the blanks of examples.
func (p *Program) reword(root *cobra.Command) {
	for _, cmd := range root.Commands() {
		own := p.Help[cmd.Name()]
		cmd.Long, cmd.Example = cmp.Or(own.Long, cmd.Long), cmp.Or(own.Example, cmd.Example)
	}
	examples := p.examples()
	var visit func(*cobra.Command)
	visit = func(cmd *cobra.Command) {
		for _, text := range []*string{&cmd.Use, &cmd.Short, &cmd.Long, &cmd.Example} {
			*text = p.App.Say(examples.Replace(*text))
		}
		cmd.Flags().VisitAll(func(flag *pflag.Flag) { flag.Usage = p.App.Say(flag.Usage) })
		for _, child := range cmd.Commands() {
			visit(child)
		}
	}
	visit(root)
}

// examples makes up ids, and picks a system. That is the first whose calls matter, since
// those are what an operator has to deal with.
func (p *Program) examples() *strings.Replacer {
	call, calls := "system", p.App.Rules.Calls()
	if len(calls) > 0 {
		call = calls[max(0, slices.IndexFunc(calls, func(c engine.CallSpec) bool { return !c.Harmless }))].Name
	}
	system, words := callid.System(call), p.App.Words
	tenant, task := words.Tenant[:1]+"017", words.Task[:1]+"-123"
	return strings.NewReplacer(
		"{system}", system, "{node}", strings.ReplaceAll(system, "_", "-"), "{call}", "a:812:"+tenant+":"+task+":"+call+":1",
		"{tenant-id}", tenant, "{task-id}", task, "{subject-id}", words.Subject[:1]+"4711",
	)
}
