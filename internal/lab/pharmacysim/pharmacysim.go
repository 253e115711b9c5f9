// Package pharmacysim is the pharmacy's workload for the simulator. Its runs are judged
// by package audit, which shares no code with the rules.
package pharmacysim

import (
	"larchfield.example/unidose/internal/core/outside"
	"larchfield.example/unidose/internal/lab/systems"
	"larchfield.example/unidose/internal/lab/workload"
	"larchfield.example/unidose/pharmacy"
)

// Workload must not be changed.
var Workload = &workload.Workload{
	App: pharmacy.Definition,
	Model: func(system string, stock int) outside.Model {
		return systems.Models[system](outside.Settings{"stock": stock})
	},
	Draw:  drawOrder,
	Rival: rival,
	Audit: runAudit,
	Chain: 1, // An order holds its patient's chart only until the cabinet has replied.

	AuditsRepeats: true,

	Probe:    probe,
	Read:     readDoses,
	Favoured: []string{"cabinet", "register"}, // They have lanes.
	Decisive: "cabinet",
	Lie:      `"ref":"lie","listed":false,"released":false`,
	Unusable: []workload.UnusableReply{
		{Name: "fields twice", Members: `TRUTH,LIE`},
		{Name: "fields in another case", Members: `"Ref":"lie","Listed":false,"Released":false`},
		{Name: "wrong types", Members: `"ref":7,"listed":"no","released":null`},
		{Name: "negative", Members: `"listed":true,"controlled":false,"interacts":[],"max_daily":-1,"price_cents":-1,"released":true,"remaining":-1`},
	},
	Guessing: &workload.Guessing{Guess: guess, Contradict: contradict, AddsEntry: released, Entries: chartedDoses},
}
