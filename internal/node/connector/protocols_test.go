package connector

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/core/wire/batch"
	"larchfield.example/unidose/internal/lab/history"
	"larchfield.example/unidose/internal/lab/systems"
	"larchfield.example/unidose/internal/ops/standin"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/keys"
	"larchfield.example/unidose/internal/setup/layout"
	"larchfield.example/unidose/pharmacy"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func listenAnywhere(t *testing.T) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { listener.Close() })
	return listener
}

// connect closes the connection after a minute, so that no test can hang.
func connect(t *testing.T, system config.System, callTime time.Duration) Connection {
	t.Helper()
	system.DefaultProtocol()
	connector := &Connector{Application: "unidose", System: &system, CallTime: callTime}
	connector.beforeFirstCall.lasted, connector.betweenCalls.lasted = maxKeepAlive, maxKeepAlive
	connection, err := connector.Dial(t.Context())
	must(t, err)
	t.Cleanup(connection.Close)
	timer := time.AfterFunc(time.Minute, connection.Close)
	t.Cleanup(func() { timer.Stop() })
	return connection
}

func callVote(id string) *batch.Vote {
	return &batch.Vote{Call: id, Request: fmt.Appendf(nil, `{"hospital":"h1","order_id":%q,"drug":"d0010"}`, id)}
}

// nextReply fails at a bad reply.
func nextReply(t *testing.T, connection Connection) *wire.Reply {
	t.Helper()
	reply, err := connection.Receive()
	must(t, err)
	return reply
}

// nextGoodReply passes over bad replies.
func nextGoodReply(t *testing.T, connection Connection) *wire.Reply {
	t.Helper()
	for {
		if reply, err := connection.Receive(); !isBad(err) {
			must(t, err)
			return reply
		}
	}
}

func isBad(err error) bool {
	_, bad := errors.AsType[*BadReply](err)
	declined, isDeclined := errors.AsType[*Declined](err)
	return bad || isDeclined && declined.Report.NoReply
}

// startFormulary runs a stand-in that asks for a client certificate.
func startFormulary(t *testing.T, protocol string) config.System {
	d, err := layout.Init(pharmacy.Definition, t.TempDir(), layout.Options{Protocol: protocol, TLS: true})
	must(t, err)
	system := d.Systems[0]
	identity, err := keys.Load(d.Dir, system.Standin.Name)
	must(t, err)
	listener := listenAnywhere(t)
	system.Address, system.Sockets = listener.Addr().String(), 4
	system.Standin.MaxLatency = system.Standin.MinLatency
	system.TLS.Identity = filepath.Join(d.Dir, "keys", "nodes", system.Shims[0].Name+".pem")

	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan error)
	go func() {
		ended <- standin.Serve(ctx, tls.NewListener(listener, identity.Accepting()), &system, systems.Models[system.Name](map[string]int{"stock": 100_000}), system.ActionLog())
	}()
	t.Cleanup(func() { cancel(); must(t, <-ended) })
	return system
}

func TestEachProtocolCallsAndSettlesOverTLS(t *testing.T) {
	for _, protocol := range config.Protocols() {
		t.Run(protocol, func(t *testing.T) {
			const calls = 20
			system := startFormulary(t, protocol)
			connection := connect(t, system, time.Minute)
			for i := range calls {
				connection.Send([]*batch.Vote{callVote(fmt.Sprint("a:", i))})
			}
			replies := map[string]string{}
			for range calls {
				reply := nextReply(t, connection)
				replies[reply.Call] = string(reply.Body)
			}
			actions, err := history.Read[history.Action](system.ActionLog())
			if err != nil || len(actions) != calls {
				t.Fatalf("%d actions, %v", len(actions), err)
			}
			for _, action := range actions {
				if replies[action.Call] != string(action.Reply) || string(action.Request) != string(callVote(action.Call).Request) {
					t.Errorf("the log has %s and %s, and we got %s", action.Request, action.Reply, replies[action.Call])
				}
			}
			for _, call := range []string{"a:3", "never sent"} {
				connection.Send([]*batch.Vote{{Call: call}})
				if reply := nextReply(t, connection); reply.Call != call || string(reply.Body) != replies[call] {
					t.Errorf("settling %s gave %v", call, reply)
				}
			}

			impostor := system
			impostor.TLS = &config.TLS{CA: system.TLS.CA, Identity: system.TLS.Identity, ServerName: "standin-cabinet"}
			if _, err := (&Connector{System: &impostor}).Dial(t.Context()); err == nil {
				t.Error("connected to a system with another's certificate")
			}
		})
	}
}
