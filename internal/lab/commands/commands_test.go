package commands

import (
	"testing"

	"larchfield.example/unidose/internal/ops/cli"
	"larchfield.example/unidose/once"
)

func TestAStandinOfThePharmacysOwnIsKept(t *testing.T) {
	type nothing struct{}
	withAllergies := once.App[nothing]{
		Name:  "unidose",
		Calls: []once.AnyCall{once.NewCall[nothing, nothing]("cabinet"), once.NewCall[nothing, nothing]("allergies")},
		Run:   func(*once.Task, nothing) error { return nil },
		Standins: []once.Standin{once.NewStandin("allergies", func() func(nothing) nothing {
			return func(nothing) nothing { return nothing{} }
		})},
	}
	p := &cli.Program{App: withAllergies.Definition()}
	Add(p)
	for _, system := range p.App.Systems() {
		if p.App.Standins[system] == nil {
			t.Errorf("%s has no stand-in", system)
		}
	}
}
