package shimd

import (
	"errors"
	"log/slog"
	"regexp"
	"strings"
	"sync/atomic"

	"golang.org/x/time/rate"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/node/connector"
)

var (
	errUnasked     = errors.New("it answers nothing that was asked, or was asked and answered already")
	errOnlyGarbage = errors.New("it named no call, and nothing else has answered this one")
)

// receive gives the core all that comes on a connection, and returns what ended it.
func (n *node) receive(number uint64, connection connector.Connection) error {
	for {
		reply, err := connection.Receive()
		if err == nil {
			n.takeReply(number, reply)
		} else if bad, isBad := errors.AsType[*connector.BadReply](err); isBad {
			n.takeBadReply(number, bad)
		} else if unsent, isUnsent := errors.AsType[*connector.Unsent](err); isUnsent {
			n.loop.Post(func() { n.core.Unsent(number, unsent.Vote) })
		} else if declined, isDeclined := errors.AsType[*connector.Declined](err); isDeclined {
			if !declined.Vote.Lookup {
				n.complaints.add(declined.Why, declined.Vote.Call)
			}
			n.loop.Post(func() { n.core.Declined(number, declined.Vote, declined.Report) })
		} else if errors.Is(err, connector.ErrWorn) {
			n.loop.Post(func() { n.core.Worn(number) })
		} else {
			return err
		}
	}
}

func (n *node) takeReply(number uint64, reply *wire.Reply) {
	n.loop.Do(func() {
		if !n.core.FromOutside(number, reply) {
			n.complaints.add(errUnasked, reply.Call)
		}
	})
	// The cell judges a reply's fields, but its engine has no log. So they are judged
	// here too, once the reply is on its way.
	rules := n.deployment.App.Rules
	if call, known := engine.FindCall(rules, engine.CallName(reply.Call)); known && len(reply.Body) > 0 {
		if err := rules.CheckReply(call, reply.Body); err != nil {
			n.complaints.add(err, reply.Call)
		}
	}
}

func (n *node) takeBadReply(number uint64, bad *connector.BadReply) {
	n.complaints.add(bad.Why, bad.Calls...)
	if proof := bad.Proof(n.deployment.App); proof != nil {
		n.takeReply(number, proof)
	}
	reports := bad.Reports(n.deployment.App)
	// To wait for the loop keeps a stream of garbage from filling its queue.
	n.loop.Call(func() {
		for _, report := range reports {
			n.core.BadReply(number, report)
		}
	})
}

// ask settles a call on a connection of its own.
func (n *node) ask(call string) {
	var report *wire.BadReply
	reply, bad, heard := n.connector.Ask(n.ctx, call, func(bad *connector.BadReply) {
		if proof := bad.Proof(n.deployment.App); proof != nil {
			n.loop.Post(func() { n.core.Proved(proof) })
		}
	})
	if !heard {
		n.loop.Post(func() { n.core.Unheard(call) })
		return
	}
	if bad != nil {
		n.complaints.add(bad.Why, call)
		report = bad.Reports(n.deployment.App)[0]
	}
	n.loop.Post(func() { n.core.Answered(call, reply, report) })
}

// complaints counts and logs bad replies. It is safe for concurrent use.
type complaints struct {
	count atomic.Uint64
	// Garbage that names no call has its own limit, so that it can't crowd out what does.
	named, unnamed *rate.Limiter
}

func newComplaints() *complaints {
	return &complaints{named: rate.NewLimiter(10, 1000), unnamed: rate.NewLimiter(1, 10)}
}

func (c *complaints) add(why error, calls ...string) {
	c.count.Add(1)
	c.log(why, calls...)
}

func (c *complaints) log(why error, calls ...string) {
	var names []string
	for _, call := range calls {
		if callID.MatchString(call) {
			names = append(names, call)
		}
	}
	if len(names) > 0 && c.named.Allow() {
		slog.Warn("ignored a bad reply", "call", strings.Join(names, " "), "because", why)
	} else if len(names) == 0 && c.unnamed.Allow() {
		slog.Warn("ignored a bad reply that names no call", "because", why)
	}
}

// callID matches CELL:POSITION:TENANT:ID:NAME:ATTEMPT. It keeps anything else that a bad
// reply offers as its call out of the log.
var callID = regexp.MustCompile(`^[a-z0-9-]{1,63}:\d{1,20}(:[A-Za-z0-9._-]{1,65}){3}:\d{1,10}$`)
