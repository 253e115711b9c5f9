package commands

import (
	"encoding/json"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"larchfield.example/unidose/internal/lab/waits"
	"larchfield.example/unidose/internal/sys/textfile"
)

func newMergeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "merge REPORT...",
		Short: "Merge the JSON reports of several drivers or regions into one",
		Long: `Merge reports that "load --json" or "waits --json" printed for different orders of
one run. The merged quantiles are high by at most 0.1 ms or 1%.`,
		Example: "  unidose merge east.json west.json",
		Args:    cobra.MinimumNArgs(1),
	}
	asJSON := cmd.Flags().Bool("json", false, "print the report as JSON")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		parts := make([]*waits.Part, len(args))
		for i, path := range args {
			text, err := textfile.Read(path)
			if err != nil {
				return err
			}
			parts[i] = &waits.Part{}
			if err := json.Unmarshal(text, parts[i]); err != nil || parts[i].States == nil || parts[i].Orders > 0 && parts[i].Counts.Wait == nil {
				return errors.Join(fmt.Errorf("%s is not the output of load --json or waits --json", path), err)
			}
		}
		return printWaits(cmd.OutOrStdout(), waits.Merge(parts), *asJSON)
	}
	return cmd
}
