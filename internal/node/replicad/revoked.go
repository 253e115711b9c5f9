package replicad

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/engine/homes"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/node/transport"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/sys/sleep"
)

// A cell that was down or cut off has missed the commands that revoked tokens. So each replica goes round
// the other cells' replicas, and asks which of its own cell's tokens they hold as revoked. It believes nothing else.

const (
	revokedGap      = time.Second
	revokedPatience = 2 * time.Second
)

func (n *Node) followRevocations() {
	gap := 10 * time.Millisecond // Its cell may be about to serve, so it hurries until somebody has answered.
	for {
		others := n.otherCellsReplicas()
		if len(others) == 0 && !sleep.For(n.ctx, revokedGap) {
			return
		}
		for _, i := range rand.Perm(len(others)) {
			if gap = min(gap+gap/4, revokedGap); n.learnRevoked(others[i]) {
				gap = revokedGap
			}
			if !sleep.For(n.ctx, gap) {
				return
			}
		}
	}
}

// A retirement knows whether the cell's own rest has left it. No command tells such a cell of a revocation.
type retirement struct {
	rest    string
	hasLeft atomic.Bool
	// asking keeps to one question at a time, which is all that another replica answers.
	asking sync.Mutex
}

func (r *retirement) note(e *engine.Engine) {
	if r.rest == "" {
		r.rest = homes.RestOf(e.Cell())
	}
	r.hasLeft.Store(e.Owner(r.rest) != e.Cell())
}

// IsRetired reports whether the cell has given away all that it had.
func (n *Node) IsRetired() bool { return n.retired.hasLeft.Load() }

// AskForRevocations reports whether Tokens now has every revocation that another cell had before the call.
func (n *Node) AskForRevocations(ctx context.Context) bool {
	n.retired.asking.Lock()
	defer n.retired.asking.Unlock()
	others := n.otherCellsReplicas()
	for _, i := range slices.Concat(rand.Perm(len(others)), rand.Perm(len(others))) { // An answer with news needs a second.
		if ctx.Err() == nil && n.learnRevoked(others[i]) {
			return true
		}
	}
	return false
}

func (n *Node) otherCellsReplicas() (others []config.Replica) {
	for _, cell := range n.Deployment().Cells {
		if cell.Name != n.cell.Name {
			others = append(others, cell.Replicas...)
		}
	}
	return others
}

// learnRevoked reports whether that replica was asked about some tokens, and had no news.
func (n *Node) learnRevoked(other config.Replica) (agreed bool) {
	question, names := &wire.Tokens{}, map[string]string{}
	for _, token := range n.Tokens().GetTokens() {
		if token.Revoked == nil {
			question.Tokens, names[string(token.Sha256)] = append(question.Tokens, &wire.Token{Sha256: token.Sha256}), token.Name
		}
	}
	answer := n.askRevoked(other, question)
	news := &wire.Tokens{}
	for _, token := range answer.GetTokens() {
		if name := names[string(token.Sha256)]; name != "" {
			signoff := &wire.Signoff{By: fmt.Sprintf("%.128s", token.Revoked.GetBy()), AtMs: token.Revoked.GetAtMs()}
			news.Tokens = append(news.Tokens, &wire.Token{Name: name, Revoked: signoff})
			delete(names, string(token.Sha256))
		}
	}
	if len(news.Tokens) == 0 {
		return answer != nil && len(names) > 0
	}
	_ = n.offer(n.ctx, news, other.Name+" holds them as revoked") // A listed token's revocation is never declined.
	return false
}

// askRevoked returns nil if there is no answer.
func (n *Node) askRevoked(other config.Replica, question *wire.Tokens) *wire.Tokens {
	ctx, cancel := context.WithTimeout(n.ctx, revokedPatience)
	defer cancel()
	conn, err := transport.Dial(ctx, n.identity, other.Machine(), other.Peer, transport.Tokens)
	if err != nil {
		return nil
	}
	defer conn.Close()
	answer := &wire.Tokens{}
	if conn.Send(question); conn.Receive(answer) != nil {
		return nil
	}
	return answer
}

// tellRevoked answers a replica of any cell, one question at a time, with those of its digests that are revoked here.
func (n *Node) tellRevoked(conn *transport.Conn) {
	_, id := n.Deployment().HeldBy(conn.Name)
	if _, _, noShim := n.Deployment().Shim(conn.Name); id == 0 && (noShim == nil || len(n.Deployment().Retired) == 0) {
		return
	}
	if _, busy := n.askingForRevoked.LoadOrStore(conn.Name, true); busy {
		return
	}
	defer n.askingForRevoked.Delete(conn.Name)
	var question wire.Tokens
	// A machine that the file lacks may be a retired cell's. That has no other source, so its answer must not be stale.
	if conn.Receive(&question) != nil || id == 0 && !n.CatchUp() {
		return
	}
	revoked := map[string]*wire.Signoff{}
	for _, token := range n.Tokens().GetTokens() {
		revoked[string(token.Sha256)] = token.Revoked
	}
	answer := &wire.Tokens{}
	for _, token := range question.Tokens {
		if signoff := revoked[string(token.Sha256)]; signoff != nil {
			answer.Tokens = append(answer.Tokens, &wire.Token{Sha256: token.Sha256, Revoked: signoff})
			delete(revoked, string(token.Sha256))
		}
	}
	conn.Send(answer)
}
