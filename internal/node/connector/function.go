package connector

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/core/wire/batch"
	"larchfield.example/unidose/internal/sys/sleep"
)

const (
	// A function has this many times a call's time before its context ends. A late reply still clears its doubt.
	functionCalls = 10
	// runningPerSocket leaves room beside the window for functions that are late.
	runningPerSocket = 4
	// checkGap keeps a system that gives many errors from being opened for each.
	checkGap = time.Second
)

// functions is a connection through the application's own code, or that of package callee. Each vote gets a goroutine.
type functions struct {
	*Connector
	system *app.System
	// Calls in doubt are asked about again and again, so questions have places of their own, and one at a time for each call.
	calls, questions *places
	settling         singleflight.Group
	sent             sync.WaitGroup
	received         chan received
	// checking is set while checkReach runs, and for good once the connection is worn.
	checking atomic.Bool

	// mu keeps a Send from starting a function once Close has begun to wait for them.
	mu     sync.Mutex
	closed context.Context
	close  context.CancelFunc
}

func (c *Connector) openSystem(ctx context.Context) (*app.System, error) {
	ctx, cancel := context.WithTimeout(ctx, max(dialTimeout, c.CallTime))
	defer cancel()
	if c.callee != nil {
		return c.callee.Open(ctx)
	}
	secured, err := lastingTLS(c.System)
	if err != nil {
		return nil, err
	}
	return c.opener(ctx, c.System.Instance, c.System.Address, secured)
}

func (c *Connector) openFunctions(ctx context.Context) (Connection, error) {
	system, err := c.openSystem(ctx)
	if err != nil {
		return nil, err
	}
	if err := c.checkAbilities(system); err != nil {
		system.Close()
		return nil, err
	}
	room := runningPerSocket * c.System.Sockets
	f := &functions{Connector: c, system: system, calls: newPlaces(room), questions: newPlaces(room), received: make(chan received)}
	f.closed, f.close = context.WithCancel(context.Background())
	context.AfterFunc(f.closed, func() {
		f.sent.Wait()
		system.Close()
	})
	return f, nil
}

func (c *Connector) checkAbilities(system *app.System) error {
	switch {
	case c.System.Settle && system.Settle == nil:
		return errors.New("the configuration says settle, and the application's code for the system has no Settle")
	case c.System.HasStore() && system.Store == nil:
		return errors.New("the configuration says store, and the application's code for the system has no Store")
	}
	return nil
}

func (f *functions) Send(votes []*batch.Vote) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.closed.Err() != nil {
		return
	}
	for _, vote := range votes {
		f.sent.Go(func() {
			reply, err := f.run(vote)
			f.deliver(received{reply, err})
			if err != nil && !f.checking.Swap(true) {
				f.checkReach()
			}
		})
	}
}

func (f *functions) deliver(r received) {
	select {
	case f.received <- r:
	case <-f.closed.Done():
	}
}

// checkReach follows an error, which does not say whether this machine is cut off from the system. If
// the system can't be opened anew, the connection is worn, which leaves the work to a standby.
func (f *functions) checkReach() {
	if !sleep.For(f.closed, checkGap) {
		return
	}
	system, err := f.openSystem(f.closed)
	if err != nil {
		f.deliver(received{err: ErrWorn})
		return
	}
	system.Close()
	f.checking.Store(false)
}

func (f *functions) run(vote *batch.Vote) (_ *wire.Reply, err error) {
	ctx, cancel := context.WithTimeout(f.closed, functionCalls*f.CallTime)
	defer cancel()
	var reply []byte
	call := strings.Clone(vote.Call)
	switch tenant, sinceMS, ofMemory := callid.ParseMemoryQuiz(call); {
	case ofMemory:
		reply, err = f.questions.run(tenant, func() ([]byte, error) { return f.testMemory(ctx, tenant, time.UnixMilli(sinceMS)) })
	case callid.IsStore(call):
		reply, err = f.questions.run("", func() ([]byte, error) { return f.nameStore(ctx) })
	case vote.IsQuestion():
		reply, err = f.settle(ctx, call)
	default:
		reply, err = f.calls.run(callid.Tenant(call), func() ([]byte, error) { return f.system.Perform(ctx, call, vote.Request) })
	}
	switch {
	case err == nil:
		return newReply(vote.Call, reply)
	case err == errAllBusy:
		return nil, refused(vote, err, 0)
	case !errors.Is(err, app.ErrNotPerformed):
		return nil, noReply(vote, err, 0)
	case vote.IsQuestion():
		return &wire.Reply{Call: vote.Call}, nil
	}
	return nil, refused(vote, err, 0)
}

// settle gives a repeated question the answer of the one that is under way.
func (f *functions) settle(ctx context.Context, call string) ([]byte, error) {
	reply, err, _ := f.settling.Do(call, func() (any, error) {
		return f.questions.run(callid.Tenant(call), func() ([]byte, error) { return f.system.Settle(ctx, call) })
	})
	return bytes.Clone(reply.([]byte)), err
}

// nameStore may be asked of a system that no longer has the ability, as the quiz of an old doubt.
func (f *functions) nameStore(ctx context.Context) (reply []byte, err error) {
	if f.system.Store == nil {
		return nil, app.ErrNotPerformed
	}
	name, err := f.system.Store(ctx)
	if err != nil {
		return nil, err
	}
	return json.Marshal(map[string]string{"ref": name})
}

// testMemory gives a void, which fails the quiz, unless the system remembers all since then.
func (f *functions) testMemory(ctx context.Context, tenant string, since time.Time) (reply []byte, err error) {
	if f.system.Remembers == nil {
		return nil, app.ErrNotPerformed
	}
	if remembers, err := f.system.Remembers(ctx, tenant, since); !remembers {
		return nil, cmp.Or(err, app.ErrNotPerformed)
	}
	return []byte("{}"), nil
}

func (f *functions) Receive() (*wire.Reply, error) {
	select {
	case r := <-f.received:
		return r.reply, r.err
	case <-f.closed.Done():
		return nil, net.ErrClosed
	}
}

// Retire does nothing, since the functions that are running need the system.
func (f *functions) Retire() {}

func (f *functions) Close() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.close()
}
