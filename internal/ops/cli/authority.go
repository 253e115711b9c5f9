package cli

import (
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/ops/operator"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/keys"
	"larchfield.example/unidose/internal/setup/layout"
)

func (p *Program) newAuthorityCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "authority",
		Short: "Replace the certificate authority, while {task}s flow",
		Long: `The authority is replaced in three steps: add, switch and drop. After each one, hand
out the bundles if the nodes are on separate machines. Nothing restarts.

Switch and drop first make sure that every replica and shim has the files of the
step before. They cannot see clients, so give those the new keys/ca.pem yourself,
between add and switch.`,
		Example: `  {name} authority add run
  {name} authority switch run
  {name} authority drop run`,
	}
	cmd.AddCommand(
		rotationStep{
			name: "add", short: "Make a second authority, and trust both",
			take: func(_ *config.Deployment, authority *keys.Authority) error { return authority.Add() },
			next: "keys/ca.pem now has both authorities. Give it to every node and every client, and then switch.",
		}.command(p),
		rotationStep{
			name: "switch", short: "Issue every node a certificate from the new authority",
			ready: func(node *wire.Holding, newer string) bool { return slices.Contains(node.Trusts, newer) },
			take:  layout.SwitchAuthority,
			next:  "The new authority has issued every certificate and signed placement.json. Give them to every node, and then drop.",
		}.command(p),
		rotationStep{
			name: "drop", short: "Stop trusting the old authority, which cuts the connections of its keys",
			ready: func(node *wire.Holding, newer string) bool { return node.Authority == newer && !node.OldPlacement },
			take:  func(_ *config.Deployment, authority *keys.Authority) error { return authority.Drop() },
			next:  "keys/ca.pem now has only the new authority. Each node and client trusts the old one until it has that file.",
		}.command(p),
	)
	return cmd
}

type rotationStep struct {
	name, short string
	// ready, unless nil, says whether a node would go on working after the step.
	ready func(node *wire.Holding, newer string) bool
	take  func(*config.Deployment, *keys.Authority) error
	// next tells the operator what to do afterwards.
	next string
}

func (step rotationStep) command(p *Program) *cobra.Command {
	cmd := &cobra.Command{
		Use: step.name + " DIR", Short: step.short, Example: "  {name} authority " + step.name + " run", Args: cobra.ExactArgs(1),
	}
	awaitNodes := step.offerAwaiting(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		d, err := config.Load(p.App, args[0])
		if err != nil {
			return err
		}
		authority, err := keys.LoadAuthority(d.Dir)
		if err != nil {
			return err
		}
		// A step that was killed before it wrote the bundles counts as taken, and is refused if it is run again.
		if _, err := layout.WriteBundles(d); err != nil {
			return err
		}
		if err := awaitNodes(d, authority); err != nil {
			return err
		}
		if err := step.take(d, authority); err != nil {
			return err
		}
		if _, err := layout.WriteBundles(d); err != nil {
			return err
		}
		_, err = fmt.Fprintln(cmd.OutOrStdout(), step.next)
		return err
	}
	return cmd
}

// offerAwaiting returns what waits for every node to be ready, and gives cmd its flags.
func (step rotationStep) offerAwaiting(cmd *cobra.Command) func(*config.Deployment, *keys.Authority) error {
	if step.ready == nil {
		return func(*config.Deployment, *keys.Authority) error { return nil }
	}
	readToken := offerTokenFile(cmd)
	// --force lets the step be taken though a node does not answer. That gain was not measured. It is
	// off because a node that lacks the last step's files is cut off. Turn it on if a thief of the
	// authority's key has cut nodes off. No journal entry covers the flag.
	force := cmd.Flags().Bool("force", false, "do not ask the nodes; any that lacks the last step's files is cut off until it has them")
	patience := cmd.Flags().Duration("patience", 20*time.Second, "how long to wait for the nodes to have the last step's files")
	return func(d *config.Deployment, authority *keys.Authority) error {
		newer, _, err := authority.Newer()
		if err != nil || *force {
			return err
		}
		token, err := readToken(d)
		if err != nil {
			return err
		}
		replicas, err := operator.Connect(d, token, 1)
		if err != nil {
			return err
		}
		defer replicas.Close()
		return operator.AwaitEveryNode(cmd.Context(), d, replicas, *patience, func(node *wire.Holding) bool { return step.ready(node, newer) })
	}
}
