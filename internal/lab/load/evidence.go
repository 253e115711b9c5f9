package load

import (
	"fmt"

	"golang.org/x/sync/errgroup"

	"larchfield.example/unidose/internal/lab/audit"
	"larchfield.example/unidose/internal/lab/history"
	"larchfield.example/unidose/internal/setup/config"
)

// ReadEvidence loads the histories and each system's log: the file named in
// logs, or else its stand-in's. Regions share no hospital or cell, so their logs
// are simply joined.
func ReadEvidence(deployment *config.Deployment, histories []string, logs map[string]string) (audit.Evidence, error) {
	evidence := audit.Evidence{
		Actions:   map[string][]history.Action{},
		Window:    deployment.Tasks.Window.Duration,
		Retention: deployment.Tasks.Retention.Duration,
		Total:     deployment.Ordering == config.OrderingTotal,
	}
	for name := range logs {
		if _, err := deployment.SystemOf(name, ""); err != nil {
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
		evidence.Actions[system.Name] = append(evidence.Actions[system.Name], actions[i]...)
		if system.Name == "cabinet" && system.Standin != nil && logs[system.Name] == "" {
			evidence.Stock = system.Standin.Settings["stock"]
		}
	}
	return evidence, err
}
