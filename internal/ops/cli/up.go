package cli

import (
	"context"
	"errors"
	"log"
	"os"

	"github.com/spf13/cobra"

	"larchfield.example/unidose/internal/node/store"
	"larchfield.example/unidose/internal/ops/cluster"
	"larchfield.example/unidose/internal/setup/config"
)

func (p *Program) newUpCommand() *cobra.Command {
	var host, cell string
	cmd := &cobra.Command{
		Use:   "up DIR",
		Short: "Run every node of a deployment on this machine",
		Long: `Up runs each node as its own process, with its output in DIR/logs/NAME.log,
until it is interrupted. A node that ends is reported and not restarted, and the
others keep running. "{name} nodes DIR" shows the command that brings it back.`,
		Example: `  {name} up run
  {name} up /etc/{name} --host db1`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			d, err := config.Load(p.App, args[0])
			if err != nil {
				return err
			}
			if err := checkSystems(cmd, d); err != nil {
				return err
			}
			only := func(node config.Node) bool {
				return (host == "" || node.Host == host) && (cell == "" || node.Cell == cell)
			}
			return up(cmd.Context(), d, only, log.New(cmd.OutOrStdout(), "", log.Ltime))
		},
	}
	cmd.Flags().StringVar(&host, "host", "", "run only the nodes of the host with this `NAME`")
	cmd.Flags().StringVar(&cell, "cell", "", "run only this `CELL`'s replicas, as after grow")
	return cmd
}

func up(ctx context.Context, d *config.Deployment, only func(config.Node) bool, out *log.Logger) (err error) {
	binary, err := os.Executable()
	if err != nil {
		return err
	}
	exited := make(chan struct{}, len(d.Nodes(binary)))
	c := cluster.New(d, cluster.Options{Binary: binary, Only: only, OnExit: func(_ string, err error) {
		out.Print(err)
		exited <- struct{}{}
	}})
	defer func() { err = errors.Join(err, c.Close()) }()
	if len(c.Nodes()) == 0 {
		return errors.New("no node has that host or cell")
	}
	for _, node := range c.Nodes() {
		if store.NeedsUpgrade(store.Options{Dir: node.Data, Deployment: d.ID, Name: node.Name}) {
			out.Printf("%s upgrades its disk first, and shows its progress in %s", node.Name, c.LogFile(node.Name))
		}
	}
	if err := c.StartAll(); err != nil {
		return err
	}
	for _, node := range c.Nodes() {
		out.Printf("started %-19s pid %-7d %s", node.Name, c.PID(node.Name), node.URL)
	}
	// WaitServing fails on a crash or an interrupt, which are both told below.
	if len(c.Nodes()) < len(d.Nodes("")) {
		out.Printf(d.App.Say("logs are in %s; `{name} status` shows when the cells serve"), c.LogFile("NAME"))
	} else if c.WaitServing(ctx) == nil {
		out.Printf("serving; logs are in %s; Ctrl-C stops every node", c.LogFile("NAME"))
	}
	for range c.Nodes() {
		select {
		case <-exited:
		case <-ctx.Done():
			out.Print("stopping")
			return nil
		}
	}
	return errors.New("every node has ended")
}
