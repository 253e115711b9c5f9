package connector

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"larchfield.example/unidose/internal/core/wire/batch"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/once"
)

// A scripted system does what the attempt's id says.
type scripted struct{ closed *bool }

func (s scripted) Close() { *s.closed = true }

func (s scripted) Perform(ctx context.Context, attempt once.Attempt, _ json.RawMessage) (any, error) {
	return s.Settle(ctx, attempt)
}

func (scripted) Settle(ctx context.Context, attempt once.Attempt) (any, error) {
	switch attempt.ID {
	case "replies":
		return struct{ N int }{1}, nil
	case "says nothing":
		return nil, nil
	case "fails":
		return nil, errors.New("the database is away")
	case "refuses":
		return nil, fmt.Errorf("busy: %w", once.ErrNotPerformed)
	case "hangs":
		<-ctx.Done()
		return nil, ctx.Err()
	}
	panic(attempt.ID)
}

// A named system has the ability store.
type named struct{ scripted }

func (named) Store(context.Context) (string, error) { return "first", nil }

func openScripted(t *testing.T, system once.System) (Connection, error) {
	return openWith(t, func(context.Context, once.Endpoint) (once.System, error) { return system, nil })
}

func openWith(t *testing.T, open once.Opener) (Connection, error) {
	return openDeclared(t, open, false)
}

func openDeclared(t *testing.T, open once.Opener, store bool) (Connection, error) {
	application := &once.App[struct{}]{
		Name: "shop", Calls: []once.AnyCall{once.NewCall[struct{}, struct{}]("stock")}, Run: func(*once.Task, struct{}) error { return nil },
		Systems: map[string]once.Opener{"stock": open},
	}
	connector, err := APIs{}.Connector(new(config.Defaults(application.Definition())), &config.System{Name: "stock", Protocol: config.ProtocolGo, Settle: true, Store: &store, Sockets: 1})
	must(t, err)
	return connector.Dial(t.Context())
}

func TestOnlyErrNotPerformedVoidsAFunctionsCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		system := scripted{new(false)}
		connection, err := openScripted(t, system)
		must(t, err)
		for id, want := range map[string][2]string{
			"replies":      {`replies {"N":1}`, `replies {"N":1}`},
			"says nothing": {"says nothing null", "says nothing null"},
			"fails":        {"no answer [fails]", "no answer [fails]"},
			"hangs":        {"no answer [hangs]", "no answer [hangs]"},
			"panics":       {"no answer [panics]", "no answer [panics]"},
			"refuses":      {"refused for 0 ms", "refuses "},
		} {
			for i, vote := range []*batch.Vote{callVote(id), {Call: id}} {
				connection.Send([]*batch.Vote{vote})
				wantReceived(t, connection, want[i])
			}
		}
		connection.Send([]*batch.Vote{callVote("hangs")})
		connection.Close()
		if synctest.Wait(); !*system.closed {
			t.Error("the system was not closed")
		}
	})
}

func TestFunctionsGiveWayOnceTheirSystemCannotBeOpened(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var cutOff atomic.Bool
		connection, err := openWith(t, func(context.Context, once.Endpoint) (once.System, error) {
			if cutOff.Load() {
				return nil, errors.New("connection refused")
			}
			return scripted{new(false)}, nil
		})
		must(t, err)
		defer connection.Close()
		for _, isCutOff := range []bool{false, true} {
			connection.Send([]*batch.Vote{callVote("replies")})
			nextReply(t, connection) // and not ErrWorn
			cutOff.Store(isCutOff)
			connection.Send([]*batch.Vote{callVote("refuses")})
			wantReceived(t, connection, "refused for 0 ms")
			time.Sleep(time.Minute)
		}
		wantWorn(t, connection)
	})
}

func TestSettleCannotBeDeclaredOfCodeThatLacksIt(t *testing.T) {
	if _, err := openScripted(t, struct{ once.System }{scripted{new(false)}}); err == nil {
		t.Error("it connected")
	}
}

func TestOnlyCodeThatHasStoreCanDeclareItAndIsAskedForItsName(t *testing.T) {
	open := func(system once.System) (Connection, error) {
		return openDeclared(t, func(context.Context, once.Endpoint) (once.System, error) { return system, nil }, true)
	}
	if _, err := open(scripted{new(false)}); err == nil {
		t.Error("it connected without Store")
	}
	connection, err := open(named{scripted{new(false)}})
	must(t, err)
	defer connection.Close()
	connection.Send([]*batch.Vote{{Call: "store:x"}})
	wantReceived(t, connection, `store:x {"ref":"first"}`)
}

// A halfDead system never answers for the tenant "dead".
type halfDead struct{ scripted }

func (s halfDead) Perform(ctx context.Context, attempt once.Attempt, _ json.RawMessage) (any, error) {
	return s.Settle(ctx, attempt)
}

func (halfDead) Settle(ctx context.Context, attempt once.Attempt) (any, error) {
	if strings.Contains(attempt.ID, ":dead:") {
		<-ctx.Done()
	}
	return struct{}{}, ctx.Err()
}

func TestOneTenantsStuckFunctionsLeaveRoomForAnothers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connection, err := openScripted(t, halfDead{scripted{new(false)}})
		must(t, err)
		defer connection.Close()
		for i := range 20 {
			stuck := fmt.Sprintf("a:%d:dead:o%d:stock:1", i, i)
			connection.Send([]*batch.Vote{callVote(stuck), {Call: stuck}, {Call: stuck}})
		}
		synctest.Wait()
		const well = "a:99:well:o1:stock:1"
		connection.Send([]*batch.Vote{callVote(well), {Call: well}})
		for replies, began := 0, time.Now(); replies < 2; {
			if reply, _ := connection.Receive(); reply.GetCall() == well {
				replies++
			} else if time.Since(began) > 0 {
				t.Fatal("the well tenant's functions were turned away")
			}
		}
	})
}
