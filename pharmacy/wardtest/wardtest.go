// Package wardtest gives tests the pharmacy's real Service, in front of a real engine.
package wardtest

import (
	"context"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/front/host"
	"larchfield.example/unidose/internal/node/trail"
	"larchfield.example/unidose/internal/node/trail/trailtest"
	"larchfield.example/unidose/internal/setup/access"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/once"
	"larchfield.example/unidose/pharmacy"
)

// Serve returns a service of the cell, and an administrator's grant. No request waits, and the test answers the calls.
func Serve(t *testing.T, cell *enginetest.Cell) (service pharmacy.Service, grant once.Grant) {
	t.Helper()
	app, dir := *pharmacy.App, t.TempDir()
	app.Doors = func(server *once.Server[pharmacy.Request]) error {
		service.Server = server
		return nil
	}
	n := node{cell, trailtest.New(t), &config.Deployment{App: app.Definition()}}
	must := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	must(access.Init(pharmacy.Definition, dir))
	token, err := access.Token(dir)
	must(err)
	keeper, err := access.Load(pharmacy.Definition, dir)
	must(err)
	grant, err = keeper.Check(token)
	must(err)
	_, err = host.New(n.deployment, config.Replica{}, n, keeper)
	must(err)
	return service, grant
}

type node struct {
	cell       *enginetest.Cell
	trail      *trail.Recorder
	deployment *config.Deployment
}

func (n node) DoorTerms() *once.Terms         { return n.cell.Terms(nil) }
func (n node) Trail() *trail.Recorder         { return n.trail }
func (n node) Deployment() *config.Deployment { return n.deployment }

func (n node) Do(_ context.Context, request *replica.Request, _ time.Duration) replica.Answer {
	c := n.cell
	switch {
	case request.Command != nil:
		receipt := c.Commit(request.Command)
		return replica.Answer{Refusal: receipt.Refusal, Why: receipt.Why, Record: receipt.Record}
	case request.Read == nil:
		asked := request.Tasks.At(0)
		receipt := c.Commit(wire.CommandOf(asked))
		return replica.Answer{Refusal: receipt.Refusal, Why: receipt.Why, Created: receipt.Created, Record: c.Record(enginetest.Hospital, asked.ID)}
	case !request.Read(c.Engine, c.LastPosition()):
		return replica.Answer{Unavailable: true}
	case request.Scan != nil:
		request.Scan(c.View(c.Disk))
	}
	return replica.Answer{}
}
