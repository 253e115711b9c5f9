package serial

import (
	"fmt"
	"strings"
	"time"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/outside"
)

// Rehearse makes the same serial run several times over, with the application's stand-ins.
// It returns an error that names the first task to meet a fault, or to go differently.
// Replicas would notice such a task too, but could only say that their digests differ.
func Rehearse(application *app.Definition, window time.Duration, submissions []Submission) error {
	const rounds = 4
	first := make([]string, len(submissions))
	for round := range rounds {
		machine, models := lone{app: application, window: window, disk: newDisk(), forgetful: round%2 == 1}, freshStandins(application)
		for i, s := range submissions {
			story, err := rehearseOne(&machine, models, s)
			if round == 0 {
				first[i] = story
			}
			if err == nil && story != first[i] {
				err = fmt.Errorf("went differently when the same tasks were run again, so the rules or a stand-in are not deterministic. %s.\nThe first time, it %s.\nLater, it %s", rulesHint, first[i], story)
			}
			if err != nil {
				shown, _ := application.Show(nil, s.Request)
				return fmt.Errorf("%s %s/%s %w.\nIts request was %s", application.Say("{Task}"), s.Tenant, s.ID, err, objectOf(shown))
			}
		}
	}
	return nil
}

func freshStandins(application *app.Definition) map[string]outside.Model {
	models := map[string]outside.Model{}
	for _, system := range application.Systems() {
		models[system] = application.Standins[system](nil)
	}
	return models
}

func rehearseOne(machine *lone, models map[string]outside.Model, s Submission) (string, error) {
	var story strings.Builder
	record, err := machine.run(s, func(call string, request []byte) ([]byte, error) {
		reply, err := ask(models[callid.System(call)], request)
		if err != nil {
			return nil, err
		}
		reply = outside.WithRef(reply, "rehearsal")
		index, _ := engine.FindCall(machine.app.Rules, call)
		if err := machine.app.Rules.CheckReply(index, reply); err != nil {
			return nil, fmt.Errorf("can't use the stand-in's reply %s to its call %s: %w", reply, call, err)
		}
		fmt.Fprintf(&story, "sent %s to %s and got %s, ", request, call, reply)
		return reply, nil
	})
	if err != nil {
		return "", err
	}
	if record.Fault != "" {
		return "", fmt.Errorf("met a fault in the rules: %s", record.Fault)
	}
	program, err := machine.app.Rules.Start(record.Request)
	if err != nil {
		return "", err
	}
	for _, claim := range program.Plan().Claims {
		if value, _ := machine.stored(s.Tenant, claim, s.At); !claim.History {
			fmt.Fprintf(&story, "left %q under the key %q of %s, ", value, claim.Key, claim.State)
		}
	}
	fmt.Fprintf(&story, "noted %s, and ended as %s", show(record.Notes), record.outcome())
	return story.String(), nil
}
