package load

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"iter"
	"net/http"
	"sync"
	"time"

	"github.com/segmentio/encoding/json"

	"larchfield.example/unidose/client"
	"larchfield.example/unidose/internal/lab/history"
	"larchfield.example/unidose/internal/sys/alarm"
	"larchfield.example/unidose/once/onceclient"
)

// Player sends events at their times, however the earlier ones fare.
type Player struct {
	Client *client.Client
	// Rival, if set, gets the orders in Client's place, and reads are left out.
	// It makes one attempt, and returns the order's final record.
	Rival func(context.Context, client.Order) ([]byte, error)
	// Balancer, if set, does likewise, through the same API as Client.
	Balancer *Balancer
	// Leave, if set, is shown each 202 that Client gets, and reports whether to stop resending that order.
	Leave func(order Event, record []byte) bool
	// OnRefusal, if set, takes over from the client after a 429.
	OnRefusal RefusalPolicy
	// History is the file to write. It is flushed every second.
	History string
	// Patience is how long after its due time an event is given up on.
	Patience time.Duration
	// Progress, if set, is called every second.
	Progress func(Progress)
}

// play is the state of one call of Play.
type play struct {
	Player
	start   time.Time
	clock   historyClock
	history *lineFile
	tally   tally
}

// Play returns once every event is final or given up on, which is at most
// Patience after the last is due. If ctx ends first it returns ctx's error, and
// the history is still whole.
func (p Player) Play(ctx context.Context, events iter.Seq[Event]) (Progress, error) {
	if p.Patience <= 0 {
		return Progress{}, errors.New("the patience must be above 0")
	}
	file, err := createLineFile(p.History)
	if err != nil {
		return Progress{}, err
	}
	if p.Rival == nil {
		p.Client.Warm(ctx)
		if p.Client.Cells() > 1 {
			_ = p.Client.LearnPlacement(ctx) // Without it, each hospital's first order is redirected.
		}
	}
	start := time.Now()
	run := &play{Player: p, start: start, clock: historyClock{start, start.UnixMicro()}, history: file}

	playing, stop := context.WithCancel(ctx)
	var reporter sync.WaitGroup
	reporter.Go(func() {
		defer stop() // a play whose history cannot be written proves nothing
		run.report(playing)
	})
	err = run.dispatch(playing, events)
	stop()
	reporter.Wait()
	return run.tally.progress(run.start), cmp.Or(file.close(), err, ctx.Err())
}

func (p *play) report(ctx context.Context) {
	ticker := time.NewTicker(time.Second)
	defer ticker.Stop()
	for p.history.flush() == nil {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		if p.Progress != nil {
			p.Progress(p.tally.progress(p.start))
		}
	}
}

func (p *play) dispatch(ctx context.Context, events iter.Seq[Event]) error {
	alarm, err := alarm.New()
	if err != nil {
		return err
	}
	defer alarm.Close()
	defer context.AfterFunc(ctx, alarm.Close)()

	senders := newSenders(func(e Event) { p.send(ctx, e) })
	defer senders.wait()
	for event := range events {
		if early := time.Until(p.timeAt(event.AtMS)); early > 0 {
			alarm.Set(early)
			alarm.Wait()
		}
		if ctx.Err() != nil {
			break
		}
		if event.isOrder() {
			p.tally.sent.Add(1)
		}
		if !senders.take(event) {
			p.shed(event)
		}
	}
	return nil
}

func (p *play) timeAt(ms float64) time.Time {
	return p.start.Add(time.Duration(ms * float64(time.Millisecond)))
}

func (p *play) orderedAt(e Event) time.Time {
	return p.timeAt(e.OrderedMS).UTC().Truncate(time.Millisecond)
}

func (p *play) send(ctx context.Context, e Event) {
	ctx, cancel := context.WithDeadline(ctx, p.timeAt(e.AtMS).Add(p.Patience))
	defer cancel()
	if p.Rival != nil {
		p.placeAtRival(ctx, e)
		return
	}
	if p.Balancer != nil {
		p.placeAtBalancer(ctx, e)
		return
	}
	state, refused := p.ask(ctx, e, false)
	for refused && p.OnRefusal(ctx) {
		state, refused = p.ask(ctx, e, true)
	}
	switch {
	case !e.isOrder():
	case state == client.Failed:
		p.tally.failed.Add(1)
	case state.Final():
		p.tally.acknowledged.Add(1)
	default:
		p.tally.abandoned.Add(1)
	}
}

// ask lets the client resend until it has an answer, or a 429 that is for OnRefusal.
// Only the first of those is recorded, since there may be thousands.
func (p *play) ask(ctx context.Context, e Event, refusedBefore bool) (state client.State, refused bool) {
	cancel := func() {}
	if p.OnRefusal != nil || p.Leave != nil {
		ctx, cancel = context.WithCancel(ctx)
		defer cancel()
	}
	ctx = client.WithObserver(ctx, func(a client.Attempt) {
		// A refusal need not be the last attempt that is shown: one that it was a hedge for is then given up.
		refusal := p.OnRefusal != nil && a.HTTP == http.StatusTooManyRequests
		if refusal {
			refused = true
			cancel()
		}
		if p.Leave != nil && a.HTTP == http.StatusAccepted && p.Leave(e, a.Body) {
			cancel()
		}
		if !refusal || !refusedBefore {
			p.record(e, a)
		}
	})

	// What a read returned matters only to the history.
	switch {
	case e.ReadPatient != "":
		_, _ = p.Client.Doses(ctx, e.Hospital, e.ReadPatient)
	case e.ReadOrder != "":
		_, _ = p.Client.Get(ctx, e.Hospital, e.ReadOrder)
	default:
		state = p.place(ctx, e)
	}
	return state, refused && !state.Final()
}

// place is like the client's Place, except that it decodes only the state. The rest of a record
// would take a tenth of the player's time, and the history has it anyway.
func (p *play) place(ctx context.Context, e Event) client.State {
	type record struct {
		State onceclient.State `json:"state"`
	}
	order := p.order(e)
	got, _ := onceclient.SubmitAs(ctx, p.Client.Generic(), e.Hospital, e.OrderID, &order, func(r *record) onceclient.State { return r.State })
	return client.State(got.State)
}

func (p *play) order(e Event) client.Order {
	return client.Order{
		Hospital: e.Hospital, OrderID: e.OrderID, Patient: e.Patient, Cabinet: e.Cabinet,
		Drug: e.Drug, Quantity: e.Quantity, OrderedAt: p.orderedAt(e),
	}
}

func (p *play) shed(e Event) {
	now := time.Now()
	p.record(e, client.Attempt{Start: now, End: now})
	if e.isOrder() {
		p.tally.abandoned.Add(1)
	}
}

func (p *play) record(e Event, a client.Attempt) {
	line := history.Attempt{
		DueUS: p.clock.asOf(a.Start, p.timeAt(e.AtMS)), StartUS: p.clock.unixMicro(a.Start), EndUS: p.clock.unixMicro(a.End),
		HTTP: a.HTTP, Body: asJSON(a.Body),
	}
	switch {
	case e.ReadPatient != "":
		line.Op, line.Request = "doses", history.Request{Hospital: e.Hospital, Patient: e.ReadPatient}
	case e.ReadOrder != "":
		line.Op, line.Request = "get", history.Request{Hospital: e.Hospital, OrderID: e.ReadOrder}
	default:
		line.Op, line.Request = "order", history.Request{
			Hospital: e.Hospital, OrderID: e.OrderID, Patient: e.Patient, Cabinet: e.Cabinet,
			Drug: e.Drug, Quantity: e.Quantity, OrderedAt: p.orderedAt(e).Format(time.RFC3339Nano),
		}
	}
	p.history.write(&line)
}

// asJSON puts a body on one line, as a string if it is not JSON.
func asJSON(body []byte) []byte {
	if len(body) == 0 {
		return nil
	}
	if !json.Valid(body) {
		return json.AppendEscape(nil, string(body), 0)
	}
	// In valid JSON, a newline is only ever space between tokens.
	if body = bytes.TrimSpace(body); bytes.IndexByte(body, '\n') >= 0 {
		return bytes.ReplaceAll(body, []byte("\n"), nil)
	}
	return body
}
