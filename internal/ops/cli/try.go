package cli

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/node/connector"
	"larchfield.example/unidose/internal/ops/trial"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/once/strictjson"
)

func (p *Program) newTryCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "try DIR --system SYSTEM REQUEST [--perform]",
		Short: "Make real test calls to an outside system, and check its abilities",
		Long: `Call an outside system as its shim would, and show how the reply is read. Then test
each of settle, lookup and idempotency that is declared, partly by racing it against
a call that is under way. REQUEST is the call's request, as a JSON object. No node
need be running. Run it where the shim's secrets are.

THESE CALLS ARE REAL: the system carries the request out, several times over. So
without --perform it only shows what it would send. No cell knows of these calls.
Their ids begin with "trial:", so leave those lines out of the system's action log.`,
		Example: `  {name} try run --system {system} '{"{tenant}": "{tenant-id}", ...}' --perform`,
		Args:    cobra.ExactArgs(2),
	}
	name := cmd.Flags().String("system", "", "the outside system, or SYSTEM/INSTANCE (required)")
	cell := cmd.Flags().String("cell", "", "where regions have their own systems, any cell that this one serves")
	call := cmd.Flags().String("call", "", "the `NAME` of the call, if the system has several")
	tenant := cmd.Flags().String("for", "", "the `ID` of the {tenant} whose calls they are (default: the one in REQUEST, or else trial)")
	perform := cmd.Flags().Bool("perform", false, "do make the calls")
	patience := cmd.Flags().Duration("patience", 0, "how long to wait for each answer (default: twice timing.call)")
	cobra.CheckErr(cmd.MarkFlagRequired("system"))
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		d, err := config.Load(p.App, args[0])
		if err != nil {
			return err
		}
		system, err := d.SystemOf(*name, *cell)
		if err != nil {
			return err
		}
		system.Sockets = min(system.Sockets, 1)
		t := &trial.Trial{App: p.App, Request: []byte(args[1]), Tenant: *tenant, Patience: *patience, Out: cmd.OutOrStdout()}
		if t.Call, err = p.callOf(system.Name, *call); err != nil {
			return err
		}
		if err := p.checkRequest(t.Call, t.Request); err != nil {
			return err
		}
		if t.Connector, err = (connector.APIs{}).Connector(d, system); err != nil {
			return err
		}
		if t.Patience <= 0 {
			t.Patience = 2 * t.Connector.CallTime
		}
		if err := t.Describe(); err != nil {
			return err
		}
		if !*perform {
			return errors.New("nothing was sent: add --perform to make these calls")
		}
		return t.Run(cmd.Context())
	}
	return cmd
}

// callOf needs no name for a system with one call.
func (p *Program) callOf(system, name string) (index int, _ error) {
	var names []string
	for i, call := range p.App.Rules.Calls() {
		if callid.System(call.Name) != system {
			continue
		}
		if call.Name == name {
			return i, nil
		}
		index, names = i, append(names, call.Name)
	}
	if name != "" || len(names) > 1 {
		return 0, fmt.Errorf("--call must be one of %s", strings.Join(names, ", "))
	}
	return index, nil
}

func (p *Program) checkRequest(call int, request []byte) error {
	var required []string
	for _, field := range p.App.Shape(call).Request {
		if field.Required {
			required = append(required, field.Name)
		}
	}
	values := make([][]byte, len(required))
	err := errors.Join(strictjson.Check(request), strictjson.Members(request, required, values))
	for i := 0; i < len(values) && err == nil; i++ {
		if values[i] == nil {
			err = fmt.Errorf("it lacks %s", required[i])
		}
	}
	if err != nil {
		return fmt.Errorf("REQUEST must be a JSON object with %s: %w", strings.Join(required, ", "), err)
	}
	return nil
}
