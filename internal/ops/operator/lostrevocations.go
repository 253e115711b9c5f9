package operator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/setup/access"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/keys"
)

// Repeated says what a restored cell had forgotten, and has been told again.
type Repeated struct {
	// Tokens names the tokens that it now holds as revoked, and Nodes those whose earlier keys it does.
	Tokens, Nodes []string
	// Working has the tokens that are still not revoked.
	Working []*wire.Token
	// Missed says which other cells could not be asked, and why.
	Missed error
}

// RepeatRevocations gives a fenced cell every token and revocation that the deployment's folder or
// another cell has. The replicas' own files may be as old as their disks, so without this a revoked
// token or key would work again as soon as the fence is lifted.
func (s TokenStores) RepeatRevocations(ctx context.Context, cell *config.Cell, why string) (Repeated, error) {
	filedTokens, err := access.List(s.Deployment.App, s.Deployment.Dir)
	if err != nil {
		return Repeated{}, err
	}
	keyRevocations, err := keys.Revoked(s.Deployment.Dir)
	if err != nil {
		return Repeated{}, err
	}
	cells := s.Deployment.Cells
	tokens, revoked, missed := make([]*wire.Tokens, len(cells)), make([][]*wire.Revocation, len(cells)), make([]error, len(cells))
	s.eachCell(ctx, missed, func(ctx context.Context, i int, cell *config.Cell) (err error) {
		if tokens[i], err = s.read(ctx, cell); err != nil {
			return err
		}
		acts, err := Acts(ctx, s.Replicas, cell)
		for _, act := range acts {
			revoked[i] = append(revoked[i], act.GetRevokeKeys().GetList()...)
		}
		return err
	})
	own := slices.IndexFunc(cells, func(other config.Cell) bool { return other.Name == cell.Name })
	if missed[own] != nil {
		return Repeated{}, missed[own]
	}

	ctx, cancel := context.WithTimeout(ctx, s.Patience)
	defer cancel()
	repeated := Repeated{Missed: errors.Join(missed...)}
	every := union(append(tokens, filedTokens)).GetTokens()
	repeated.Working = slices.DeleteFunc(slices.Clone(every), func(token *wire.Token) bool { return token.Ended(time.Now().UnixMilli()) })
	for _, token := range slices.Concat(tokens[own].Lacks(every...)...) {
		if token.Revoked != nil {
			repeated.Tokens = append(repeated.Tokens, token.Name)
		}
	}
	held, err := s.tell(ctx, cell, tokens[own], every, true)
	if err != nil {
		return Repeated{}, fmt.Errorf("repeating the revocations of tokens: %w", err)
	}
	// A cell whose list is full declines a new token, and that must not keep it fenced.
	if _, err := s.tell(ctx, cell, held, every, false); err != nil {
		repeated.Missed = errors.Join(repeated.Missed, err)
	}

	lacking := lackingRevocations(revoked[own], slices.Concat(append(revoked, keyRevocations)...))
	for _, revocation := range lacking {
		repeated.Nodes = append(repeated.Nodes, revocation.Node)
	}
	slices.Sort(repeated.Nodes)
	repeated.Nodes = slices.Compact(repeated.Nodes)
	return repeated, tellRevocations(ctx, s.Replicas, cell, lacking, why)
}

// lackingRevocations returns, each once, those of all that are not among the held.
func lackingRevocations(held, all []*wire.Revocation) (lacking []*wire.Revocation) {
	known := map[string]bool{}
	for _, revocation := range held {
		known[string(wire.Marshal(revocation))] = true
	}
	for _, revocation := range all {
		if encoded := string(wire.Marshal(revocation)); !known[encoded] {
			known[encoded], lacking = true, append(lacking, revocation)
		}
	}
	return lacking
}
