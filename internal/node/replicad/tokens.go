package replicad

import (
	"context"
	"errors"
	"time"

	"github.com/cespare/xxhash/v2"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/setup/access"
)

// This file makes a Node an access.Log.

const (
	// tokensShare is the share of the replica that this takes. It is no tenant's name.
	tokensShare = "/tokens"
	tokensWait  = time.Second
)

// publish puts the time, which authentication needs, where it can be read without the loop.
func (n *Node) publish(current bool) {
	var now access.CellTime
	if current {
		now = n.engineTime
	}
	if now != n.Time() {
		n.cellTime.Store(new(now))
	}
}

// Tokens returns the cell's tokens, as far as this replica has applied its log.
func (n *Node) Tokens() *wire.Tokens { return n.tokens.Load() }

// Time returns the cell's time, or zero while this replica is neither serving nor in a replay.
func (n *Node) Time() access.CellTime {
	if published := n.cellTime.Load(); published != nil {
		return *published
	}
	return access.CellTime{}
}

// NowMS is Time, for those that only date something.
func (n *Node) NowMS() int64 { return n.Time().NowMS }

// CatchUp reports whether Tokens now has every change that was made before the call.
func (n *Node) CatchUp() bool {
	answer := n.Do(n.ctx, &replica.Request{Tenant: tokensShare, Read: func(*engine.Engine, uint64) bool { return true }}, tokensWait)
	return !answer.Unavailable && answer.Refusal == engine.Accepted
}

// Offer adds tokens and revocations to the log. It is no error if the cell can't be
// reached: they are then still lacking, and are offered again.
func (n *Node) Offer(ctx context.Context, news *wire.Tokens) error {
	return n.offer(ctx, news, "they are in its tokens.toml")
}

func (n *Node) offer(ctx context.Context, news *wire.Tokens, why string) error {
	act := &wire.Act{
		// Replicas whose files agree make one act between them.
		Id: xxhash.Sum64(wire.Marshal(news)), By: n.ownName(), Why: why,
		Kind: &wire.Act_MergeTokens{MergeTokens: news},
	}
	answer := n.Do(ctx, &replica.Request{Tenant: tokensShare, Command: &wire.Command{Kind: &wire.Command_Act{Act: act}}}, tokensWait)
	if answer.Refusal == engine.Declined {
		return errors.New(answer.Why)
	}
	return nil
}
