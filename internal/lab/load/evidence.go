package load

import (
	"fmt"
	"maps"
	"reflect"
	"slices"

	"golang.org/x/sync/errgroup"

	"larchfield.example/unidose/internal/lab/audit"
	"larchfield.example/unidose/internal/lab/history"
	"larchfield.example/unidose/internal/setup/config"
)

// ReadEvidence loads the histories and each instance's log: the file named in
// logs, or else its stand-in's. Regions share no hospital or cell, so their logs
// are simply joined. A hospital that was reassigned during the run may have called any instance.
func ReadEvidence(deployment *config.Deployment, histories []string, logs map[string]string, reassigned ...string) (audit.Evidence, error) {
	settings, paths, err := findEvidence(deployment, logs, reassigned)
	if err != nil {
		return settings, err
	}
	return readWhole(settings, histories, paths)
}

// findEvidence returns the evidence without its attempts and actions, and each system's logs.
func findEvidence(deployment *config.Deployment, named map[string]string, reassigned []string) (audit.Evidence, actionLogs, error) {
	settings := audit.Evidence{
		Serves:     servesOf(deployment, reassigned),
		Window:     deployment.Tasks.Window.Duration,
		Retention:  deployment.Tasks.Retention.Duration,
		Ahead:      deployment.Tasks.Ahead.Duration,
		Total:      deployment.Ordering == config.OrderingTotal,
		Repeatable: slices.ContainsFunc(deployment.Systems, func(system config.System) bool { return system.Repeatable }),
	}
	for name := range named {
		if _, err := deployment.SystemOf(name, ""); err != nil {
			return settings, actionLogs{}, err
		}
	}
	for _, system := range deployment.Systems {
		if _, ok := named[system.Label()]; ok {
			continue
		}
		if system.Standin == nil {
			return settings, actionLogs{}, fmt.Errorf("%[1]s has no stand-in: name its log with --log %[1]s=FILE", system.Label())
		}
		if system.Name == "cabinet" {
			settings.Stock = system.Standin.Settings["stock"]
		}
	}
	return settings, findLogs(deployment, named), nil
}

// servesOf goes by the configuration, which does not say whom a retired instance served.
func servesOf(deployment *config.Deployment, reassigned []string) func(system, instance, hospital string) bool {
	serves, listed, retired := map[[3]string]bool{}, map[[2]string]bool{}, map[[2]string]bool{}
	for _, s := range deployment.Systems {
		for _, hospital := range s.Tenants {
			serves[[3]string{s.Name, s.Instance, hospital}], listed[[2]string{s.Name, hospital}] = true, true
		}
		if s.ServesRest() {
			serves[[3]string{s.Name, s.Instance, ""}] = true
		}
		if s.Retired {
			retired[[2]string{s.Name, s.Instance}] = true
		}
	}
	return func(system, instance, hospital string) bool {
		key := [3]string{system, instance, ""}
		if listed[[2]string{system, hospital}] {
			key[2] = hospital
		}
		return serves[key] || retired[[2]string{system, instance}] || slices.Contains(reassigned, hospital)
	}
}

func readWhole(evidence audit.Evidence, histories []string, logs actionLogs) (_ audit.Evidence, err error) {
	// Histories first: a log must hold every action that an answer shows.
	if evidence.Attempts, err = readAll[history.Attempt](histories, nil); err != nil {
		return evidence, err
	}
	systems, actions := slices.Collect(maps.Keys(logs.paths)), make([][]history.Action, len(logs.paths))
	var readers errgroup.Group
	for i, system := range systems {
		readers.Go(func() (err error) {
			actions[i], err = readAll[history.Action](logs.paths[system], logs.instances)
			return err
		})
	}
	err = readers.Wait()
	evidence.Actions = map[string][]history.Action{}
	for i, system := range systems {
		evidence.Actions[system] = withoutCopies(actions[i])
	}
	return evidence, err
}

func readAll[Line history.Attempt | history.Action](paths []string, instances map[string]string) (lines []Line, err error) {
	for _, path := range paths {
		first := len(lines)
		if err := history.Each(path, func(line *Line) { lines = append(lines, *line) }); err != nil {
			return nil, err
		}
		attribute(lines[first:], instances[path])
	}
	return lines, nil
}

// attribute notes whose log the lines are from, if they are actions.
func attribute[Line history.Attempt | history.Action](lines []Line, instance string) {
	actions, _ := any(lines).([]history.Action)
	for i := range actions {
		actions[i].Instance = instance
	}
}

// withoutCopies keeps the first of the lines that are the same in all, their time too. A log that is joined to its copy's has such.
func withoutCopies(lines []history.Action) []history.Action {
	kept, byCall := lines[:0], make(map[string][]int, len(lines))
	for _, line := range lines {
		isSame := func(i int) bool { return reflect.DeepEqual(kept[i], line) }
		if line.AtUS == 0 || !slices.ContainsFunc(byCall[line.Call], isSame) {
			byCall[line.Call], kept = append(byCall[line.Call], len(kept)), append(kept, line)
		}
	}
	return kept
}
