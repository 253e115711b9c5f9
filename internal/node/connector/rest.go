package connector

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"time"

	"github.com/cespare/xxhash/v2"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/core/wire/batch"
	"larchfield.example/unidose/internal/node/credentials"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/mapping"
)

// API is the dialect of a vendor's own REST API.
type API struct {
	*mapping.Mapping
	// NeverCrosses is for a trial, which tests the vendor and not the way to it.
	NeverCrosses bool
	credentials  *credentials.Credentials
	// These are for all of its instances, which may share an address.
	ports      *portBudget
	followedUp *followedUp
	voided     voidedCalls
}

// APIs has those of one system by their files, so that its instances share a mapping and a token.
type APIs map[string]*API

// Of returns one instance's, or nil for a system of another protocol. It reads a file until it has found it good.
func (known APIs) Of(d *config.Deployment, system *config.System) (*API, error) {
	if system.Protocol != config.ProtocolREST {
		return nil, nil
	}
	if shared := known[system.Mapping]; shared != nil && shared.Suits(d, system) == nil {
		return &API{Mapping: shared.Mapping, credentials: shared.credentials.Share(), ports: shared.ports, followedUp: shared.followedUp}, nil
	}
	m, err := mapping.Load(d.App, system)
	if err == nil {
		err = m.Suits(d, system)
	}
	if err != nil {
		return nil, err
	}
	for _, warning := range m.Warnings {
		slog.Warn(warning)
	}
	known[system.Mapping] = &API{Mapping: m, credentials: credentials.New(m), ports: newPortBudget(), followedUp: &followedUp{}}
	return known[system.Mapping], nil
}

// Abilities returns what the system's epochs are opened with. It is nil if there are none.
func (c *Connector) Abilities() *wire.Abilities {
	if c.API == nil && !c.System.Repeatable && !c.System.HasStore() {
		return nil
	}
	abilities := &wire.Abilities{Repeatable: c.System.Repeatable, Store: c.System.HasStore(), Memory: c.callee != nil}
	if c.API != nil {
		abilities.Lookups, abilities.KeyKeptMs = c.API.Lookups(), c.API.KeyKept.Milliseconds()
		abilities.Echoes, abilities.UnsentMark = c.API.Echoes(), c.API.UnsentMark
		// A server at another address may never have seen the key.
		abilities.Wording = xxhash.Sum64String(c.System.Address + " " + c.System.Host() + " " + c.API.Wording)
	}
	return abilities
}

// KeepReadyWhile has a token renewed ahead of the calls only while expectsCalls says so.
func (c *Connector) KeepReadyWhile(expectsCalls func() bool) {
	if c.API != nil {
		c.API.credentials.RenewWhile(expectsCalls)
	}
}

// ready keeps an epoch from opening while every call would be turned away.
func (a *API) ready(ctx context.Context) error { return a.credentials.Add(ctx, http.Header{}) }

func (a *API) portBudget() *portBudget { return a.ports }

// IsTooLateToRedeliver goes by the shim's own clock. A cell whose clocks have all missed an outage takes an expired key for a young one.
func IsTooLateToRedeliver(vote *batch.Vote, keyKept time.Duration, now time.Time) bool {
	return vote.Redelivery && vote.DeadlineMs != 0 && now.Sub(time.UnixMilli(vote.DeadlineMs)) > keyKept/4
}

func (a *API) request(ctx context.Context, vote *batch.Vote) (*http.Request, error) {
	if IsTooLateToRedeliver(vote, a.KeyKept, time.Now()) {
		return nil, errors.New("by this machine's clock it is far too late to redeliver the call")
	}
	request, err := a.Request(vote)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errUnworded, err)
	}
	if vote.FollowsUp() && a.Echoes() {
		a.followedUp.add(vote.Call)
	}
	if err = a.credentials.Add(ctx, request.Header); err != nil && !errors.Is(err, credentials.ErrNotYet) {
		return nil, fmt.Errorf("%w: %w", errUnready, err)
	}
	return request, err
}

func (a *API) reply(vote *batch.Vote, response *http.Response, body []byte) (*wire.Reply, error) {
	switch {
	case response.StatusCode == http.StatusUnauthorized:
		a.credentials.Rejected(response.Request.Header)
	case response.StatusCode < http.StatusMultipleChoices:
		a.credentials.Accepted()
	}
	reply, err := a.read(vote, response, body)
	switch {
	case err == nil:
		return newReply(vote.Call, reply)
	case errors.Is(err, mapping.ErrNotPerformed):
		a.voided.add(vote)
		return nil, refused(vote, err, retryAfter(response))
	}
	return nil, errorResponse(vote, err, response)
}
