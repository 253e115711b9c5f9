package connector

import (
	"errors"
	"fmt"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/core/wire"
)

var (
	errNeither = errors.New("it is neither a reply nor a void, or names no call")
	errTooLong = fmt.Errorf("it is longer than %d bytes", wire.MaxReplyBytes)
	errEndless = fmt.Errorf("it has not ended after %d bytes", maxMessageBytes)
)

// BadReply is the error for something that came in place of a reply. The connection
// goes on, because hanging up would put every other call in doubt too.
type BadReply struct {
	// Calls has those that it is about, as far as that can be told.
	Calls []string
	// These are as in wire.BadReply.
	Performed, Endless bool
	// Body is the reply of a call that was performed, however long or flawed.
	Body []byte
	// NoAnswer marks an error or a mere receipt, such as HTTP's 503 or HL7's AE. A
	// proxy gives those for a system that is away, so they are no sign of life.
	NoAnswer bool
	// provenCall is the call that Body is of, if what was no answer still says that it was performed.
	provenCall string
	// Why quotes nothing that the system sent, so it may be logged.
	Why error
}

func (b *BadReply) Error() string { return b.Why.Error() }

// Reports returns what a shim's core is to be told.
func (b *BadReply) Reports(application *app.Definition) (reports []*wire.BadReply) {
	if b.NoAnswer {
		return nil
	}
	if len(b.Calls) == 0 {
		return []*wire.BadReply{{Endless: b.Endless}}
	}
	for _, call := range b.Calls {
		report := &wire.BadReply{Call: call, Performed: b.Performed, Endless: b.Endless}
		if b.Performed {
			report.Abridged, _ = application.Abridge(call, b.Body, wire.MaxProofBytes)
		}
		reports = append(reports, report)
	}
	return reports
}

// Proof returns the unasked reply that came with what was no answer, or nil. An AE may
// be a mere warning about a call that was performed.
func (b *BadReply) Proof(application *app.Definition) *wire.Reply {
	if b.provenCall == "" {
		return nil
	}
	body, _ := application.Abridge(b.provenCall, b.Body, wire.MaxProofBytes)
	if len(body) == 0 {
		return nil
	}
	return &wire.Reply{Call: b.provenCall, Body: body, Unasked: true}
}

// newReply returns a *BadReply if the body is too long.
func newReply(call string, body []byte) (*wire.Reply, error) {
	if len(body) > wire.MaxReplyBytes {
		return nil, &BadReply{Calls: []string{call}, Performed: true, Body: body, Why: errTooLong}
	}
	return &wire.Reply{Call: call, Body: body}, nil
}
