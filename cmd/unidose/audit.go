package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"unidose/internal/audit"
	"unidose/internal/config"
	"unidose/internal/history"
)

func newAuditCommand() *cobra.Command {
	var (
		histories   []string
		logs        map[string]string
		searchLimit time.Duration
		asJSON      bool
	)
	command := &cobra.Command{
		Use:   "audit DIR --history FILE...",
		Short: "Rule on each of the five promises from histories and action logs",
		Long: `Rule on each of the five promises, and exit non-zero unless all were kept.

Give the history of every client since the outside systems were empty: an action
that no history explains is a violation. Their times must come from one clock.`,
		Example: `  unidose audit run --history history.jsonl
  unidose audit run --history day1.jsonl day2.jsonl --log cabinet=cabinet.jsonl --json`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			deployment, err := config.Load(args[0])
			if err != nil {
				return err
			}
			evidence, err := readEvidence(deployment, append(histories, args[1:]...), logs)
			if err != nil {
				return err
			}
			evidence.SearchLimit = searchLimit
			report := audit.Check(evidence)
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
	flags.StringToStringVar(&logs, "log", nil, "an action log as `SYSTEM=FILE`, in place of the stand-in's")
	flags.DurationVar(&searchLimit, "search-limit", 30*time.Second, "how long Porcupine may search the reads")
	flags.BoolVar(&asJSON, "json", false, "print the whole report as JSON")
	cobra.CheckErr(command.MarkFlagRequired("history"))
	return command
}

// readEvidence loads the histories and each system's log: the file named in
// logs, or else its stand-in's.
func readEvidence(deployment *config.Deployment, histories []string, logs map[string]string) (audit.Evidence, error) {
	evidence := audit.Evidence{
		Actions:   map[string][]history.Action{},
		Window:    deployment.Orders.Window.Duration,
		Retention: deployment.Orders.Retention.Duration,
		Total:     deployment.Ordering == "total",
	}
	for name := range logs {
		if _, err := deployment.System(name); err != nil {
			return evidence, err
		}
	}
	// Histories first: a log must hold every action that an answer shows.
	for _, path := range histories {
		attempts, err := history.Read[history.Attempt](path)
		if err != nil {
			return evidence, err
		}
		evidence.Attempts = append(evidence.Attempts, attempts...)
	}
	actions := make([][]history.Action, len(deployment.Systems))
	var readers errgroup.Group
	for i, system := range deployment.Systems {
		readers.Go(func() (err error) {
			path, named := logs[system.Name]
			if !named && system.Standin == nil {
				return fmt.Errorf("%[1]s has no stand-in: name its log with --log %[1]s=FILE", system.Name)
			} else if !named {
				path = system.ActionLog()
			}
			actions[i], err = history.Read[history.Action](path)
			return err
		})
	}
	err := readers.Wait()
	for i, system := range deployment.Systems {
		evidence.Actions[system.Name] = actions[i]
		if system.Name == "cabinet" && system.Standin != nil && logs[system.Name] == "" {
			evidence.Stock = system.Standin.Stock
		}
	}
	return evidence, err
}
