package trial

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/tidwall/gjson"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/wire/batch"
	"larchfield.example/unidose/internal/node/connector"
)

// raceDelays are how far into a call settle is asked, as shares of the time that the first call took.
var raceDelays = []float64{0, 0.25, 0.5}

// repeats returns an error unless the outcome is of that same performance. A ref that is only
// the call's id shows nothing, and all the rest must then be equal too.
func (o outcome) repeats(first outcome) error {
	switch ref := engine.RefOf(first.reply); {
	case o.reply == nil:
		return fmt.Errorf("it gave no reply: %w", o.err)
	case engine.RefOf(o.reply) != ref:
		return errors.New("the two replies have different refs, so they are of two performances")
	case (ref == "" || ref == o.call) && !bytes.Equal(o.reply, first.reply):
		return errors.New("the two replies differ")
	}
	return nil
}

func (t *Trial) settlesPerformed(ctx context.Context, first outcome) error {
	return t.exchange(ctx, &batch.Vote{Call: first.call}).repeats(first)
}

func (t *Trial) ignoresVoided(ctx context.Context, _ outcome) error {
	call := t.newCall()
	if settled := t.exchange(ctx, &batch.Vote{Call: call.Call}); settled.err != errVoid {
		return errors.New("a call that was never sent is not void")
	}
	return t.staysVoid(ctx, t.exchange(ctx, call))
}

// staysVoid takes the outcome of a call that settle has voided.
func (t *Trial) staysVoid(ctx context.Context, called outcome) error {
	switch {
	case errors.Is(called.err, errUnsent):
		return called.err
	case called.reply != nil:
		return errors.New("the call was declared void, and yet performed")
	case t.exchange(ctx, &batch.Vote{Call: called.call}).err != errVoid:
		return errors.New("the call was declared void, and then no longer")
	}
	return nil
}

func (t *Trial) settlesUnderWay(ctx context.Context, first outcome) (err error) {
	for i := 0; i < len(raceDelays) && err == nil; i++ {
		call := t.newCall()
		called, settled := t.race(ctx, call, &batch.Vote{Call: call.Call}, time.Duration(raceDelays[i]*float64(first.took)))
		switch {
		case settled.err == errVoid:
			err = t.staysVoid(ctx, called)
		case called.reply == nil:
			err = fmt.Errorf("the call was neither answered nor void: %w", called.err)
		default:
			err = settled.repeats(called)
		}
	}
	return err
}

func (t *Trial) looksUp(ctx context.Context, first outcome) error {
	if err := t.exchange(ctx, &batch.Vote{Call: first.call, Request: t.Request, Lookup: true}).repeats(first); err != nil {
		return err
	}
	other := t.newCall()
	other.Lookup, other.Request = true, t.ofAnotherTask(other.Call)
	found := t.exchange(ctx, other)
	if found.reply != nil {
		return errors.New("it found a call that was never sent, so it may take one call's reply for another's")
	}
	if declined, answered := errors.AsType[*connector.Declined](found.err); !answered || declined.Report.Refused {
		return found.err
	}
	return nil
}

// ofAnotherTask returns the request under the id of that call's own task, since a lookup may go by that.
func (t *Trial) ofAnotherTask(call string) []byte {
	given := gjson.GetBytes(t.Request, gjson.Escape(t.App.Say("{task}_id")))
	if given.Type != gjson.String {
		return t.Request
	}
	_, id, _ := callid.Parse(call)
	return slices.Concat(t.Request[:given.Index], []byte(strconv.Quote(id)), t.Request[given.Index+len(given.Raw):])
}

func (t *Trial) redelivery(call string) *batch.Vote {
	return &batch.Vote{Call: call, Request: t.Request, Redelivery: true}
}

func (t *Trial) keepsKey(ctx context.Context, first outcome) error {
	if ref := engine.RefOf(first.reply); ref == "" || ref == first.call {
		t.say("  (The reply has no ref of the system's own, so two performances may look like one. Count them in its records.)")
	}
	return t.exchange(ctx, t.redelivery(first.call)).repeats(first)
}

// keepsKeyUnderWay lets either sending get an error, and then asks once more.
func (t *Trial) keepsKeyUnderWay(ctx context.Context, _ outcome) error {
	call := t.newCall()
	one, other := t.race(ctx, call, t.redelivery(call.Call), 0)
	if one.reply == nil {
		one, other = other, one
	}
	switch {
	case one.reply == nil:
		return fmt.Errorf("neither sending got a reply: %w", one.err)
	case errors.Is(other.err, errUnsent):
		return other.err
	case other.reply == nil:
		other = t.exchange(ctx, t.redelivery(call.Call))
	}
	return other.repeats(one)
}
