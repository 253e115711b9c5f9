package operator

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/exactjson"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/once/onceclient"
	"larchfield.example/unidose/once/strictjson"
)

// Finding is what a person found out about one call in doubt.
type Finding struct {
	Call, Why string
	// Performed is false for a call that never happened and never will.
	Performed bool
	// Instance and Redeliveries are as in onceclient.Resolution.
	Instance     string
	Redeliveries uint32
	// Details are for an application that makes the lost reply from them, by their names.
	// For any other, Reply has the fields of that reply as a JSON object.
	Details map[string]int
	Reply   json.RawMessage
}

// Resolve records the finding, and returns it as the task's record has it. If
// the call was settled before, it is an error unless a person found the same.
func Resolve(ctx context.Context, a *app.Definition, service Service, finding Finding) (onceclient.Resolved, error) {
	tenant, id, _ := callid.Parse(finding.Call)
	reply, err := finding.reply(a)
	if err != nil {
		return onceclient.Resolved{}, err
	}
	resolution := onceclient.Resolution{Call: finding.Call, Reply: reply, Void: !finding.Performed, Why: finding.Why, Redeliveries: finding.Redeliveries, Instance: finding.Instance}
	if err := service.Resolve(ctx, tenant, id, resolution); err != nil && !errors.Is(err, onceclient.ErrNotInDoubt) {
		return onceclient.Resolved{}, err
	}
	record, err := service.Record(ctx, tenant, id)
	if err != nil {
		return onceclient.Resolved{}, err
	}
	for _, resolved := range record.Resolutions {
		if resolved.Call != finding.Call {
			continue
		}
		if resolved.Performed != finding.Performed || finding.Performed && !sameJSON(record.Replies[callid.Name(finding.Call)], reply) {
			return resolved, fmt.Errorf("%s has already settled this call otherwise: %s", resolved.By, resolved.Why)
		}
		return resolved, nil
	}
	return onceclient.Resolved{}, fmt.Errorf("%w, and its %s is %s", onceclient.ErrNotInDoubt, a.Words.Task, record.State)
}

// sameJSON overlooks spaces, and which characters are escaped on the way.
func sameJSON(a, b json.RawMessage) bool {
	a, errA := json.Marshal(a)
	b, errB := json.Marshal(b)
	return errA == nil && errB == nil && slices.Equal(a, b)
}

// Check returns the error that Resolve would give before it asked any replica.
func (f Finding) Check(a *app.Definition) error {
	_, err := f.reply(a)
	return err
}

// reply makes up the reply that was lost. It fills in nothing by default.
func (f Finding) reply(a *app.Definition) ([]byte, error) {
	name := callid.Name(f.Call)
	index, known := engine.FindCall(a.Rules, name)
	if !known {
		return nil, fmt.Errorf("%q is not the id of a call", f.Call)
	}
	fields, err := f.fields(a.Recovery, name)
	if err != nil || !f.Performed {
		return nil, err
	}
	reply, err := markAsManual(fields, f.Call, a.ReadsRef(name))
	if err == nil {
		err = a.Rules.CheckReply(index, reply)
	}
	if err != nil && a.Rules.Calls()[index].Harmless {
		err = fmt.Errorf("%w; the call changes nothing, so it may be settled as never performed, and is then made again", err)
	}
	if err != nil {
		return nil, fmt.Errorf("that is no reply to a %s call: %w", name, err)
	}
	return reply, nil
}

// fields returns what the person said of the reply, as compact JSON.
func (f Finding) fields(recovery app.Recovery, callName string) ([]byte, error) {
	switch {
	case recovery.ReplyByHand != nil && len(f.Reply) > 0:
		return nil, errors.New("this application makes a reply from details, and takes none that is written out")
	case recovery.ReplyByHand != nil:
		reply, err := recovery.ReplyByHand(callName, f.Performed, f.Details)
		if err != nil {
			return nil, err
		}
		return exactjson.Marshal(exactjson.PointerTo(reply))
	case len(f.Reply) == 0:
		return []byte("{}"), nil
	case !f.Performed:
		return nil, errors.New("only a performed call has a reply")
	}
	return json.Marshal(f.Reply)
}

// markAsManual begins a compact JSON object with a ref which shows that a person made it.
// If the rules read the ref themselves, it is the person's to give, and is left alone.
func markAsManual(object []byte, call string, rulesReadRef bool) ([]byte, error) {
	if rulesReadRef {
		return object, nil
	}
	var ref [1][]byte
	switch err := strictjson.Members(object, []string{"ref"}, ref[:]); {
	case err != nil:
		return object, err
	case ref[0] != nil:
		return nil, errors.New("it must leave out ref")
	}
	marked, _ := json.Marshal(map[string]string{"ref": wire.ManualRef + call})
	if len(object) == len("{}") {
		return marked, nil
	}
	return slices.Concat(marked[:len(marked)-1], []byte(","), object[1:]), nil
}
