package once

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"slices"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/exactjson"
)

// System is your own code for reaching an outside system, such as a database. It runs inside that
// system's shim, if the configuration says protocol = "go". Unlike the rules, it may do I/O.
//
// Its methods are called from many goroutines at once. Their errors are logged, so keep private data out of them.
type System interface {
	// Perform is called at most once for each attempt, and must not retry what may have taken effect. The reply
	// is encoded as a JSON object. An error or a panic leaves the call in doubt, unless it is [ErrNotPerformed].
	Perform(ctx context.Context, attempt Attempt, request json.RawMessage) (reply any, err error)
	// Close is called once no other method is running. A shim that is killed does not call it.
	Close()
}

// Settler is a [System] that can clear its own doubts. The configuration must say settle = true.
type Settler interface {
	System
	// Settle returns the reply of an attempt that was performed. Otherwise it must first make sure that the attempt
	// never will be, and then return [ErrNotPerformed]. Perform may be running, or yet to run, in another process.
	Settle(ctx context.Context, attempt Attempt) (reply any, err error)
}

// Storer is a [Settler] that names its database, so that even its first call needs no person if the
// reply is lost. The configuration must say store = true.
type Storer interface {
	Settler
	// Store returns a name that is kept through restarts, and that no other database has. It must
	// change whenever the database is created, restored or copied.
	Store(ctx context.Context) (name string, err error)
}

// ErrNotPerformed says that an attempt has changed nothing, and never will. The call is then made again.
var ErrNotPerformed = app.ErrNotPerformed

// Attempt is one try at a task's call.
type Attempt struct {
	// ID is unique, and Call is the name that the call was declared with.
	ID, Call string
}

// Endpoint is what the configuration says of one instance of an outside system.
type Endpoint struct {
	// Instance is empty if the system has only one. Address is HOST:PORT.
	Instance, Address string
	// TLS, unless nil, must be used.
	TLS *tls.Config
}

// Opener connects to a system. The shim calls it again until it succeeds, and meanwhile tasks wait.
type Opener func(ctx context.Context, at Endpoint) (System, error)

func (a *App[R]) openers() map[string]app.Opener {
	openers := map[string]app.Opener{}
	for name, open := range a.Systems {
		if !slices.ContainsFunc(a.Calls, func(c AnyCall) bool { return callid.System(c.Name()) == name }) {
			panic("once: App.Systems has " + name + ", which is no system in App.Calls")
		}
		openers[name] = open.contained
	}
	return openers
}

func (open Opener) contained(ctx context.Context, instance, address string, secured *tls.Config) (_ *app.System, err error) {
	defer contain("an Opener", &err)
	own, err := open(ctx, Endpoint{instance, address, secured})
	if err != nil {
		return nil, err
	}
	system := &app.System{
		Perform: func(ctx context.Context, call string, request []byte) (_ []byte, err error) {
			defer contain("Perform", &err)
			return encodeReply(own.Perform(ctx, Attempt{call, callid.Name(call)}, slices.Clone(request)))
		},
		Close: func() {
			defer contain("Close", nil)
			own.Close()
		},
	}
	if settler, settles := own.(Settler); settles {
		system.Settle = func(ctx context.Context, call string) (_ []byte, err error) {
			defer contain("Settle", &err)
			return encodeReply(settler.Settle(ctx, Attempt{call, callid.Name(call)}))
		}
	}
	if storer, names := own.(Storer); names {
		system.Store = func(ctx context.Context) (_ string, err error) {
			defer contain("Store", &err)
			return storer.Store(ctx)
		}
	}
	return system, nil
}

func (a *App[R]) screen(call int, reply []byte) (err error) {
	if a.Screen == nil {
		return nil
	}
	defer contain("Screen", &err)
	return a.Screen(a.Calls[call], reply)
}

func encodeReply(reply any, err error) ([]byte, error) {
	switch text, isText := reply.(json.RawMessage); {
	case err != nil:
		return nil, err
	case isText || reply == nil:
		return json.Marshal(text)
	}
	return exactjson.Marshal(exactjson.PointerTo(reply))
}
