package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/layout"
)

func (p *Program) newInitCommand() *cobra.Command {
	var (
		options layout.Options
		outside []string
		hosts   string
		rate    int
		addPods func(*layout.Options) error
		addOwn  = func(*layout.Options) error { return nil }
	)
	cmd := &cobra.Command{
		Use:   "init DIR",
		Short: "Write a new deployment's configuration, keys and client token",
		Long: `Init writes a deployment for this machine into DIR: five replicas a cell and a
shim for each outside system, on 127.0.0.1. A system with no --outside gets a
stand-in. One that is not on loopback needs ,tls after its address, or else
,insecure to say that its network is trusted.

A system is real if it is not on loopback, or has ,real as one behind a tunnel
must. Beside a real system, each stand-in must be asked for, as SYSTEM=standin.
Add an ability, such as ,settle, only if the system's makers say that it has it.

A system may have many instances, each with its own --outside. One serves the
{tenant}s after its for=, or with no for= all that no other has.

With --hosts it lays the nodes out over those machines, and writes for each a
bundle that holds only its own keys: see docs/operating/deploying.md. Once the nodes
run, give "{name} found". For --kubernetes, see docs/operating/kubernetes.md.`,
		Example: `  {name} init run
  {name} init run --hosts hosts.toml --data /var/lib/{name}
  {name} init run --base-port 9000 --outside {system}=10.0.0.7:4100,tls
  {name} init run --outside {system}/east=10.0.0.7:4100,tls,for=a1+a2 --outside {system}/west=10.1.0.7:4100,tls
  {name} init run --outside {system}={system}.example:443,http,tls --standin-protocol mllp`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if cmd.Flags().Changed("rate") {
				options.Cells = layout.CellsFor(rate)
			}
			if options.Cells < 1 || options.BasePort < 1 {
				return errors.New("--rate, --cells and --base-port must be at least 1")
			}
			for _, text := range outside {
				system, err := layout.ParseOutside(text)
				if err != nil {
					return fmt.Errorf("--outside: %w", err)
				}
				options.Outside = append(options.Outside, system)
			}
			err := addOwn(&options)
			if err != nil {
				return err
			}
			if options.Regions, err = p.readHosts(hosts); err != nil {
				return err
			}
			if !cmd.Flags().Changed("standby") {
				options.Standby = layout.HaveRoomForStandbys(options.Regions)
			}
			if err := addPods(&options); err != nil {
				return err
			}
			d, err := layout.Init(p.App, args[0], options)
			if err != nil {
				return err
			}
			for _, system := range d.Systems {
				if system.Standin != nil && p.App.Standins[system.Name] == nil {
					fmt.Fprintf(cmd.ErrOrStderr(), "%s has no stand-in for %s, so %s can't start. Give the real system's address in the file, or with --outside.\n",
						p.App.Name, system.Name, system.Standin.Name)
				}
			}
			if err := checkSystems(cmd, d); err != nil {
				return err
			}
			if hosts != "" && !options.Standby {
				fmt.Fprintln(cmd.ErrOrStderr(), p.App.Say("The shims have no standbys, so the loss of a shim's zone fails {task}s. They get them if hosts in two zones run shims."))
			}
			next := p.App.Name + " up " + args[0]
			if d.RealSystems() != nil {
				next += fmt.Sprintf("\nIf that is over an hour from now, then also: %s found %s", p.App.Name, args[0])
			}
			if hosts != "" {
				next = fmt.Sprintf("copy %s to each host, and there: %s up BUNDLE --host HOST\nThen here, once: %[2]s found %s",
					layout.BundleDir(args[0], "HOST"), p.App.Name, args[0])
			}
			if options.Pods != nil {
				next = p.nextOnKubernetes(cmd, d, options.Pods, args[0])
			}
			_, err = fmt.Fprintf(cmd.OutOrStdout(), "Wrote %s, with %d nodes. To run them: %s\n", d.File(), len(d.Nodes("")), next)
			return err
		},
	}
	flags := cmd.Flags()
	flags.IntVar(&options.BasePort, "base-port", layout.DefaultBasePort, "first port; each cell takes 100")
	flags.IntVar(&options.Cells, "cells", 1, "number of cells of five replicas")
	// No spare is the default because each needs a machine. See journal/spares.md.
	flags.IntVar(&options.Spares, "spares", 0, "number of spares for each cell, which take the names of lost replicas (default with --hosts: one on each host that runs them)")
	flags.IntVar(&rate, "rate", 0, fmt.Sprintf(p.App.Say("the {task}s a second at the peak, in place of --cells: one cell for each %d"), layout.CellRate))
	if p.InitFlags != nil {
		addOwn = p.InitFlags(flags)
	}
	// Total ordering is off by default. config.Deployment.Ordering says what it gains, why it is off
	// and when to turn it on, from journal/ordering.md.
	flags.StringVar(&options.Ordering, "ordering", config.OrderingLanes, "lanes or total")
	flags.StringArrayVar(&outside, "outside", nil, "an existing system, as `"+layout.OutsideForm+"`, or SYSTEM=standin; give it once for each")
	flags.StringVar(&options.Protocol, "standin-protocol", config.ProtocolLines, "what the stand-ins speak: lines, http or mllp")
	// --standin-tls has the shims use TLS as they would with a real system. No gain was measured, and
	// no journal entry covers it or says why it is off. Turn it on to rehearse that, or if stand-ins
	// run on other machines.
	flags.BoolVar(&options.TLS, "standin-tls", false, "reach the stand-ins over TLS")
	// config.System.Shims says what a standby gains, and why one machine has none, from journal/distant-zones.md.
	flags.BoolVar(&options.Standby, "standby", false, "give each system a second shim, as a standby (default: on Kubernetes, or if hosts in two zones run shims)")
	flags.StringVar(&hosts, "hosts", "", "a `FILE` of regions, and of the hosts and zones to lay them out over")
	flags.StringVar(&options.Data, "data", "", "put the nodes' data folders under this `PATH` (default: DIR/data)")
	cmd.MarkFlagsMutuallyExclusive("hosts", "cells", "rate")
	addPods = p.offerKubernetes(cmd)
	return cmd
}
