package load

import (
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"larchfield.example/unidose/internal/lab/audit"
	"larchfield.example/unidose/internal/lab/history"
	"larchfield.example/unidose/internal/setup/config"
)

// ReadEvidence loads the histories and each system's log: the file named in
// logs, or else its stand-in's. Regions share no hospital or cell, so their logs
// are simply joined.
func ReadEvidence(deployment *config.Deployment, histories []string, logs map[string]string) (audit.Evidence, error) {
	settings, paths, err := findEvidence(deployment, logs)
	if err != nil {
		return settings, err
	}
	return readWhole(settings, histories, paths)
}

// findEvidence returns the evidence without its attempts and actions, and each system's logs.
func findEvidence(deployment *config.Deployment, named map[string]string) (audit.Evidence, map[string][]string, error) {
	settings := audit.Evidence{
		Window:     deployment.Tasks.Window.Duration,
		Retention:  deployment.Tasks.Retention.Duration,
		Total:      deployment.Ordering == config.OrderingTotal,
		Repeatable: slices.ContainsFunc(deployment.Systems, func(system config.System) bool { return system.Repeatable }),
	}
	for name := range named {
		if _, err := deployment.SystemOf(name, ""); err != nil {
			return settings, nil, err
		}
	}
	for _, system := range deployment.Systems {
		if _, ok := named[system.Name]; ok {
			continue
		}
		if system.Standin == nil {
			return settings, nil, fmt.Errorf("%[1]s has no stand-in: name its log with --log %[1]s=FILE", system.Name)
		}
		if system.Name == "cabinet" {
			settings.Stock = system.Standin.Settings["stock"]
		}
	}
	return settings, LogsBySystem(deployment, named), nil
}

func readWhole(evidence audit.Evidence, histories []string, logs map[string][]string) (_ audit.Evidence, err error) {
	// Histories first: a log must hold every action that an answer shows.
	if evidence.Attempts, err = readAll[history.Attempt](histories); err != nil {
		return evidence, err
	}
	systems, actions := slices.Collect(maps.Keys(logs)), make([][]history.Action, len(logs))
	var readers errgroup.Group
	for i, system := range systems {
		readers.Go(func() (err error) {
			actions[i], err = readAll[history.Action](logs[system])
			return err
		})
	}
	err = readers.Wait()
	evidence.Actions = map[string][]history.Action{}
	for i, system := range systems {
		evidence.Actions[system] = actions[i]
	}
	return evidence, err
}

func readAll[Line history.Attempt | history.Action](paths []string) (lines []Line, err error) {
	for _, path := range paths {
		if err := history.Each(path, func(line *Line) { lines = append(lines, *line) }); err != nil {
			return nil, err
		}
	}
	return lines, nil
}
