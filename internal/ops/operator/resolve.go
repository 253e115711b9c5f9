package operator

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"larchfield.example/unidose/client"
	"larchfield.example/unidose/internal/core/engine"
)

// manualRef starts the ref of a reply that no outside system gave.
const manualRef = "manual:"

// Finding is what a pharmacist found out about one call in doubt.
type Finding struct {
	Call, Why string
	// Performed is false for a call that never happened and never will.
	Performed bool
	// A performed cabinet call has either Remaining, the bin's stock after the
	// release, or OutOfStock.
	Remaining  *int
	OutOfStock bool
	// Entry may be given for a performed register call.
	Entry *int
}

// Resolve records the finding, and returns it as the order's record has it. If
// the call was settled before, it is an error unless a person found the same.
func Resolve(ctx context.Context, service Service, finding Finding) (client.Resolved, error) {
	hospital, orderID, system := engine.ParseCall(finding.Call)
	reply, err := finding.reply(system)
	if err != nil {
		return client.Resolved{}, err
	}
	resolution := client.Resolution{Call: finding.Call, Reply: reply, Void: !finding.Performed, Why: finding.Why}
	if err := service.Resolve(ctx, hospital, orderID, resolution); err != nil && !errors.Is(err, client.ErrNotInDoubt) {
		return client.Resolved{}, err
	}
	record, err := service.Get(ctx, hospital, orderID)
	if err != nil {
		return client.Resolved{}, err
	}
	for _, resolved := range record.Resolutions {
		if resolved.Call != finding.Call {
			continue
		}
		if resolved.Performed != finding.Performed || finding.Performed && string(record.Replies[system]) != string(reply) {
			return resolved, fmt.Errorf("%s has already settled this call otherwise: %s", resolved.By, resolved.Why)
		}
		return resolved, nil
	}
	return client.Resolved{}, fmt.Errorf("%w, and its order is %s", client.ErrNotInDoubt, record.State)
}

// reply makes up the reply that was lost. It fills in nothing by default.
func (f Finding) reply(system string) ([]byte, error) {
	aboutBin := f.Remaining != nil || f.OutOfStock
	switch {
	case system == "":
		return nil, fmt.Errorf("%q is not the id of a call", f.Call)
	case aboutBin && (!f.Performed || system != "cabinet"):
		return nil, errors.New("only a performed cabinet call has remaining stock or is out of stock")
	case f.Entry != nil && (!f.Performed || system != "register"):
		return nil, errors.New("only a performed register call has an entry")
	case !f.Performed:
		return nil, nil
	case system == "formulary":
		return nil, errors.New("a formulary call changes nothing: settle it as never performed, and it is made again")
	case system == "cabinet" && (f.Remaining != nil) == f.OutOfStock:
		return nil, errors.New("a performed cabinet call needs either the remaining stock or out of stock")
	case f.Remaining != nil && *f.Remaining < 0, f.Entry != nil && *f.Entry < 1:
		return nil, errors.New("the remaining stock starts at 0, and entries at 1")
	}
	reply := struct {
		Ref       string `json:"ref"`
		Released  *bool  `json:"released,omitempty"`
		Remaining *int   `json:"remaining,omitempty"`
		Entry     *int   `json:"entry,omitempty"`
	}{Ref: manualRef + f.Call, Remaining: f.Remaining, Entry: f.Entry}
	if system == "cabinet" {
		reply.Released = new(!f.OutOfStock)
	}
	return json.Marshal(reply)
}
