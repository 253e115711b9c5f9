package commands

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"larchfield.example/unidose/internal/lab/load"
	"larchfield.example/unidose/internal/lab/waits"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/pharmacy"
)

func newWaitsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "waits DIR HISTORY...",
		Short: "Report the waits of a run from its histories and action logs",
		Example: `  unidose waits run history.jsonl
  unidose waits run east-*.jsonl --cells a,b,c --json > east.json`,
		Args: cobra.MinimumNArgs(2),
	}
	cells := cmd.Flags().StringSlice("cells", nil, "read only the logs of these cells' systems")
	logs := cmd.Flags().StringToString("log", nil, "an action log as `SYSTEM=FILE`, in place of the stand-ins'")
	asJSON := cmd.Flags().Bool("json", false, "print the report as JSON, which merge can read")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		deployment, err := loadPart(args[0], *cells)
		if err != nil {
			return err
		}
		report, err := waits.MeasurePart(args[1:], load.LogsBySystem(deployment, *logs))
		if err != nil {
			return err
		}
		return printWaits(cmd.OutOrStdout(), report, *asJSON)
	}
	return cmd
}

// loadPart loads a deployment, cut down to those cells if any are named.
func loadPart(dir string, cells []string) (*config.Deployment, error) {
	deployment, err := config.Load(pharmacy.Definition, dir)
	if err != nil {
		return nil, err
	}
	return deployment.Part(cells)
}

// printWaits returns an error if an order was left unfinished.
func printWaits(out io.Writer, report *waits.Part, asJSON bool) (err error) {
	if asJSON {
		err = json.NewEncoder(out).Encode(report)
	} else {
		_, err = fmt.Fprint(out, report)
	}
	if unfinished := report.States[waits.Unfinished]; unfinished > 0 {
		return errors.Join(err, fmt.Errorf("%d orders were left unfinished", unfinished))
	}
	return err
}
