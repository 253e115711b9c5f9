package commands

import (
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"larchfield.example/unidose/internal/lab/load"
)

func newAuditCommand() *cobra.Command {
	var (
		histories, cells []string
		reassigned       []string
		logs             map[string]string
		searchLimit      time.Duration
		unmeasured       time.Duration
		asJSON           bool
	)
	command := &cobra.Command{
		Use:   "audit DIR --history FILE...",
		Short: "Rule on each of the five promises from histories and action logs",
		Long: `Rule on each of the five promises, and exit non-zero unless all were kept.

Give the history of every client since the outside systems were empty: an action
that no history explains is a violation. Their times must come from one clock.
A call is a violation too at an instance that unidose.toml gives to other hospitals.`,
		Example: `  unidose audit run --history history.jsonl
  unidose audit run --history day1.jsonl day2.jsonl --log cabinet=cabinet.jsonl --json
  unidose audit run --cells a,b,c --history east-*.jsonl`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			deployment, err := loadPart(args[0], cells)
			if err != nil {
				return err
			}
			report, err := load.Audit(command.Context(), deployment, append(histories, args[1:]...), logs, searchLimit, unmeasured, load.PartBytes, reassigned...)
			if err != nil {
				return err
			}
			if asJSON {
				err = json.NewEncoder(command.OutOrStdout()).Encode(report)
			} else {
				_, err = fmt.Fprint(command.OutOrStdout(), report)
			}
			if err == nil && !report.OK() {
				err = errors.New("the audit did not pass")
			}
			return err
		},
	}
	flags := command.Flags()
	flags.StringArrayVar(&histories, "history", nil, "a history `FILE`, as load writes it")
	flags.StringToStringVar(&logs, "log", nil, "an action log as `SYSTEM[/INSTANCE]=FILE`, in place of the stand-in's")
	flags.StringSliceVar(&cells, "cells", nil, "read only the logs of these cells' systems, to audit one region")
	flags.StringSliceVar(&reassigned, "reassigned", nil, "`HOSPITALS` that had other instances earlier in the run")
	flags.DurationVar(&searchLimit, "search-limit", 30*time.Second, "how long Porcupine may search the reads, in each part of a large run")
	flags.DurationVar(&unmeasured, "unmeasured", 0, "how much longer a dose may count, as status showed after the whole cell was rebooted")
	flags.BoolVar(&asJSON, "json", false, "print the whole report as JSON")
	cobra.CheckErr(command.MarkFlagRequired("history"))
	return command
}
