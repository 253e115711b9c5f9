package cli

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"

	"github.com/spf13/cobra"

	"larchfield.example/unidose/internal/ops/standin"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/keys"
)

func (p *Program) newStandinCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "standin DIR NAME",
		Short: "Run a simulated outside system",
		Long: `Run a simulated outside system. It logs every action that it performs, and never
drops a duplicate. Its protocol, abilities and latency are set in {name}.toml.`,
		Example: "  {name} standin run standin-{node}",
		Args:    cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			deployment, err := config.Load(p.App, args[0])
			if err != nil {
				return err
			}
			system, err := deployment.Standin(args[1])
			if err != nil {
				return err
			}
			newModel := p.App.Standins[system.Name]
			if newModel == nil {
				return fmt.Errorf("%s has no stand-in for the system %s", p.App.Name, system.Name)
			}
			// Taking the port first keeps a second copy away from the log.
			listener, err := net.Listen("tcp", config.ListenAddress(system.Address))
			if err != nil {
				return err
			}
			if system.TLS != nil {
				identity, err := keys.Load(deployment.Dir, args[1])
				if err != nil {
					return err
				}
				listener = tls.NewListener(listener, identity.Serving())
			}
			slog.Info("stand-in listening", "system", system.Name, "address", listener.Addr(), "log", system.ActionLog())
			return standin.Serve(cmd.Context(), listener, system, newModel(system.Standin.Settings), system.ActionLog())
		},
	}
}
