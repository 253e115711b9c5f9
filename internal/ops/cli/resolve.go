package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/ops/operator"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/once/onceclient"
)

func (p *Program) newResolveCommand() *cobra.Command {
	var finding operator.Finding
	cmd := &cobra.Command{
		Use:   "resolve DIR --call ID (--performed | --never-performed) --why TEXT",
		Short: "Settle one call in doubt on a person's word",
		Long: `Settle one call in doubt on a person's word. The {task}'s record keeps why,
when, and the name of the token, so give each person a token of their own.

Say that a call was never performed only if it can no longer arrive either: the
system has been restarted since the call was listed in doubt. It is then sent
again, unless it is too late. In that case the {task} fails, and must be placed
anew if it is still needed. Resolve first says which it will be, and with --dry-run
it stops there.`,
		Example: `  {name} resolve run --call {call} --performed --reply '{"ok": true}' --why "it is in their log"
  {name} resolve run --call {call} --never-performed --token-file mine --why "restarted, and not in its log"`,
		Args: cobra.ExactArgs(1),
	}
	flags := cmd.Flags()
	flags.StringVar(&finding.Call, "call", "", "the call, as doubts lists it (required)")
	flags.StringVar(&finding.Why, "why", "", "how you know (required)")
	flags.BoolVar(&finding.Performed, "performed", false, "the system performed the call")
	never := flags.Bool("never-performed", false, "it did not, and never will")
	flags.Uint32Var(&finding.Redeliveries, "redeliveries", 0, "with --never-performed: how many doubts listed, before you checked the system")
	flags.StringVar(&finding.Instance, "instance", "", "the `NAME` of the instance that you checked; nothing is settled if the call went to another")
	dryRun := flags.Bool("dry-run", false, "say what would follow, and record nothing")
	offerReply(cmd, p.App.Recovery.Details, &finding)
	cobra.CheckErr(cmd.MarkFlagRequired("call"))
	cobra.CheckErr(cmd.MarkFlagRequired("why"))
	p.operate(cmd, func(ctx context.Context, _ *config.Deployment, replicas *onceclient.Client) error {
		if finding.Performed == *never {
			return errors.New("give either --performed or --never-performed")
		}
		forecast, err := p.forecast(ctx, replicas, &finding)
		switch {
		case errors.Is(err, onceclient.ErrNotInDoubt) && !*dryRun: // This may be a repeat, which Resolve can tell.
		case err != nil:
			return err
		case *dryRun:
			_, err := fmt.Fprintln(cmd.OutOrStdout(), forecast)
			return err
		default:
			cmd.PrintErrln(forecast)
		}
		resolved, err := operator.Resolve(ctx, p.App, replicas, finding)
		if err != nil {
			return err
		}
		if resolved.Why != finding.Why {
			cmd.PrintErrf("%s had already found the same, so your note was not kept.\n", resolved.By)
		}
		return json.NewEncoder(cmd.OutOrStdout()).Encode(resolved)
	})
	return cmd
}

// forecast says what will follow from a finding, and gives that the call's instance unless it names one.
func (p *Program) forecast(ctx context.Context, replicas *onceclient.Client, finding *operator.Finding) (string, error) {
	if err := finding.Check(p.App); err != nil {
		return "", err
	}
	tenant, id, _ := callid.Parse(finding.Call)
	doubts, err := replicas.DoubtsOf(ctx, tenant, id)
	if err != nil {
		return "", err
	}
	i := slices.IndexFunc(doubts, func(d onceclient.Doubt) bool { return d.Call == finding.Call })
	if i < 0 {
		return "", onceclient.ErrNotInDoubt
	}
	finding.Instance = cmp.Or(strings.TrimPrefix(finding.Instance, doubts[i].System+"/"), doubts[i].Instance)
	switch {
	case finding.Instance != doubts[i].Instance:
		return "", fmt.Errorf("that call went to %s, so check there", wire.Label(doubts[i].System, doubts[i].Instance))
	case finding.Performed:
		return p.App.Say("Once the call is settled as performed, the {task} goes on with that reply, and nothing is sent again."), nil
	case doubts[i].Reply != nil:
		return "", fmt.Errorf("that call was performed, and replied %s", doubts[i].Reply)
	case doubts[i].Redeliveries != finding.Redeliveries:
		return "", fmt.Errorf("that call has been sent again under its key, which may have performed it: check the system from now on, and then give --redeliveries %d", doubts[i].Redeliveries)
	}
	return "Once the call is settled as never performed, " + p.ifVoid(doubts[i]) + ".", nil
}

// offerReply gives cmd the flags that say what a performed call's reply was: one for each
// of the application's details, or else one for the reply itself.
func offerReply(cmd *cobra.Command, details []app.Detail, finding *operator.Finding) {
	flags := cmd.Flags()
	if len(details) == 0 {
		flags.Func("reply", "the fields of the reply that the system gave, as a `JSON` object", func(text string) error {
			finding.Reply = json.RawMessage(text)
			return nil
		})
	}
	finding.Details = map[string]int{}
	for _, detail := range details {
		if detail.Switch {
			flags.BoolFunc(detail.Name, detail.Usage, func(text string) error {
				on, err := strconv.ParseBool(text)
				if delete(finding.Details, detail.Name); on {
					finding.Details[detail.Name] = 1
				}
				return err
			})
			continue
		}
		flags.Func(detail.Name, detail.Usage+" (an `int`)", func(text string) (err error) {
			finding.Details[detail.Name], err = strconv.Atoi(text)
			return err
		})
	}
}
