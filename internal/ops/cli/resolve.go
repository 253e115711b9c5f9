package cli

import (
	"context"
	"encoding/json"
	"errors"

	"github.com/spf13/cobra"

	"larchfield.example/unidose/client"
	"larchfield.example/unidose/internal/ops/operator"
	"larchfield.example/unidose/internal/setup/config"
)

func (p *Program) newResolveCommand() *cobra.Command {
	var finding operator.Finding
	cmd := &cobra.Command{
		Use:   "resolve DIR --call ID (--performed | --never-performed) --why TEXT",
		Short: "Settle one call in doubt on a pharmacist's word",
		Long: `Settle one call in doubt on a pharmacist's word. The order's record keeps why,
when, and the name of the token, so give each pharmacist a token of their own.

A call that was never performed is made again. Say so only if it can no longer
arrive either: the system has been restarted since the call was listed in doubt.`,
		Example: `  unidose resolve run --call a:812:h017:o-123:cabinet:1 --performed --remaining 96 --why "counted the bin"
  unidose resolve run --call a:812:h017:o-123:cabinet:1 --never-performed --token-file mine --why "restarted, bin is full"`,
		Args: cobra.ExactArgs(1),
	}
	flags := cmd.Flags()
	flags.StringVar(&finding.Call, "call", "", "the call, as doubts lists it (required)")
	flags.StringVar(&finding.Why, "why", "", "how you know (required)")
	flags.BoolVar(&finding.Performed, "performed", false, "the system performed the call")
	never := flags.Bool("never-performed", false, "it did not, and never will")
	remaining := flags.Int("remaining", 0, "cabinet: the dose was released, and left this much in the bin")
	flags.BoolVar(&finding.OutOfStock, "out-of-stock", false, "cabinet: it refused, and released nothing")
	entry := flags.Int("entry", 0, "register: the number of the entry")
	cobra.CheckErr(cmd.MarkFlagRequired("call"))
	cobra.CheckErr(cmd.MarkFlagRequired("why"))
	p.Operate(cmd, func(ctx context.Context, _ *config.Deployment, replicas *client.Client) error {
		if finding.Performed == *never {
			return errors.New("give either --performed or --never-performed")
		}
		if flags.Changed("remaining") {
			finding.Remaining = remaining
		}
		if flags.Changed("entry") {
			finding.Entry = entry
		}
		resolved, err := operator.Resolve(ctx, replicas, finding)
		if err != nil {
			return err
		}
		return json.NewEncoder(cmd.OutOrStdout()).Encode(resolved)
	})
	return cmd
}
