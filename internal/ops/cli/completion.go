package cli

import (
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"larchfield.example/unidose/internal/setup/access"
	"larchfield.example/unidose/internal/setup/config"
)

// offerCompletion teaches the shell each command's arguments, from its line of
// usage, and the values of the flags that have few.
func (p *Program) offerCompletion(root *cobra.Command) {
	root.InitDefaultCompletionCmd()
	for _, cmd := range root.Commands() {
		if cmd.Name() == "completion" {
			cmd.Example = "  source <({name} completion bash)"
		}
	}
	p.teach(root)
}

func (p *Program) flagValues() map[string][]string {
	return map[string][]string{
		"system":   p.App.Systems(),
		"ordering": {config.OrderingLanes, config.OrderingTotal},
		"role":     access.RoleNames(p.App, access.AllRoles()),
	}
}

func (p *Program) teach(cmd *cobra.Command) {
	for _, child := range cmd.Commands() {
		p.teach(child)
	}
	if strings.HasPrefix(cmd.Use, cmd.Name()+" DIR") {
		cmd.ValidArgsFunction = p.completeArgument
	}
	for flag, values := range p.flagValues() {
		if cmd.Flags().Lookup(flag) != nil {
			cobra.CheckErr(cmd.RegisterFlagCompletionFunc(flag, cobra.FixedCompletions(values, cobra.ShellCompDirectiveNoFileComp)))
		}
	}
	if cmd.Flags().Lookup("cell") != nil {
		cobra.CheckErr(cmd.RegisterFlagCompletionFunc("cell", func(_ *cobra.Command, args []string, _ string) ([]string, cobra.ShellCompDirective) {
			return p.cellNames(args), cobra.ShellCompDirectiveNoFileComp
		}))
	}
}

func (p *Program) completeArgument(cmd *cobra.Command, args []string, _ string) (names []string, _ cobra.ShellCompDirective) {
	switch name := cmd.Name(); {
	case len(args) == 0:
		return nil, cobra.ShellCompDirectiveFilterDirs
	case name == "vouch":
		names = p.nodeNames(args, config.RoleReplica)
	case name == "move" && len(args) == 2:
		names = p.cellNames(args)
	case name == "revoke" && len(args) == 1:
		tokens, _ := access.List(p.App, args[0]) // With no list there is nothing to offer.
		for _, token := range tokens.GetTokens() {
			names = append(names, token.Name)
		}
	case len(args) == 1:
		names = p.nodeNames(args, config.Role(name)) // A role is also the command that runs it.
	}
	return names, cobra.ShellCompDirectiveNoFileComp
}

// nodeNames leaves out the nodes that args already has.
func (p *Program) nodeNames(args []string, role config.Role) (names []string) {
	for _, node := range p.namedDeployment(args).Nodes("") {
		if node.Role == role && !slices.Contains(args[1:], node.Name) {
			names = append(names, node.Name)
		}
	}
	return names
}

func (p *Program) cellNames(args []string) (names []string) {
	for _, cell := range p.namedDeployment(args).Cells {
		names = append(names, cell.Name)
	}
	return names
}

// namedDeployment returns an empty deployment unless the first argument is a good one.
func (p *Program) namedDeployment(args []string) *config.Deployment {
	if len(args) > 0 {
		if d, err := config.Load(p.App, args[0]); err == nil {
			return d
		}
	}
	return &config.Deployment{}
}
