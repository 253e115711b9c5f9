package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"larchfield.example/unidose/internal/sys/textfile"
	"larchfield.example/unidose/once/onceclient"
)

func (p *Program) newSubmitCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "submit DIR --{tenant} ID [JSON]",
		Short: "Send one {task} as JSON, and print its final record",
		Long: `Send one {task} and print its final record. The request is a JSON object, given as an
argument or on standard input. The exit status is 0 if the {task} succeeded or was
rejected, and 1 if it failed or its fate is unknown.`,
		Example: "  {name} submit run --{tenant} {tenant-id} --id {task-id} < request.json",
		Args:    cobra.RangeArgs(1, 2),
	}
	flags := cmd.Flags()
	tenant := flags.String(p.App.Words.Tenant, "", "the {tenant}'s `ID` (required)")
	id := flags.String("id", "", "the {task}'s `ID` (default: a random one, unless a system is real)")
	cobra.CheckErr(cmd.MarkFlagRequired(p.App.Words.Tenant))
	p.Connect(cmd, func(ctx context.Context, replicas *onceclient.Client) (err error) {
		if err := p.RequireIfReal(cmd, p.App.Systems(), "id"); err != nil { // Run again, the command would make a second task.
			return err
		}
		request := json.RawMessage(flags.Arg(1))
		if flags.NArg() == 1 {
			if request, err = textfile.ReadAll(cmd.InOrStdin()); err != nil {
				return err
			}
		}
		if !json.Valid(request) {
			return errors.New("the request is not JSON")
		}
		*id = cmp.Or(*id, rand.Text())
		record, err := p.Submit(ctx, cmd.OutOrStdout(), replicas, Submission{*tenant, *id, request, "--id " + *id})
		if err == nil && record.State == onceclient.Failed {
			return fmt.Errorf(p.App.Say("the {task} failed (%s), and changed nothing"), record.Reason)
		}
		return err
	})
	return cmd
}

// Submission is a request that a command sends.
type Submission struct {
	Tenant, ID string
	// Request is sent as JSON.
	Request any
	// Repeat has the flags with which the command would send the very same request again.
	Repeat string
}

// Submit sends a request until its task is final, and prints the record. If the task's
// fate is unknown, the error tells the user how to find out safely.
func (p *Program) Submit(ctx context.Context, out io.Writer, replicas *onceclient.Client, s Submission) (onceclient.Record, error) {
	record, err := onceclient.SubmitAs(ctx, replicas, s.Tenant, s.ID, s.Request, func(r *onceclient.Record) onceclient.State { return r.State })
	return record, p.showOutcome(out, s, record, err)
}

// showOutcome is given what came of a submission.
func (p *Program) showOutcome(out io.Writer, s Submission, record onceclient.Record, err error) error {
	if err == nil {
		return cmp.Or(printIndented(out, record), p.checkFailure(record))
	}
	if errors.Is(err, context.DeadlineExceeded) {
		err = fmt.Errorf(p.App.Say("no final answer within --patience; see `{name} status` and `{name} doubts`: %w"), err)
	}
	if _, refused := errors.AsType[*onceclient.Problem](err); !refused {
		err = fmt.Errorf(p.App.Say("%w\nThe {task} may have been admitted. To find out safely, repeat it with %s"), err, s.Repeat)
	}
	return err
}

// checkFailure keeps a command from saying that a task changed nothing, if an override or an incident says otherwise.
func (p *Program) checkFailure(record onceclient.Record) error {
	if record.OverriddenBy != "" {
		return fmt.Errorf(p.App.Say("the {task} was rejected, and then overridden by %s, which may have taken effect: read that record"), record.OverriddenBy)
	}
	if record.Incidents == 0 || string(record.State) == p.App.Done {
		return nil
	}
	return errors.New(p.App.Disproved(string(record.State), record.Reason))
}
