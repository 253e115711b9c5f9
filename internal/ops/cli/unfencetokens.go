package cli

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/ops/mover"
	"larchfield.example/unidose/internal/ops/operator"
	"larchfield.example/unidose/internal/setup/access"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/layout"
)

func repeatRevocations(ctx context.Context, stores operator.TokenStores, cell *config.Cell, why string, say func(string, ...any)) (working []*wire.Token, err error) {
	repeated, err := stores.RepeatRevocations(ctx, cell, why)
	if err != nil {
		return nil, err
	}
	if repeated.Tokens != nil {
		say("revoked again the tokens %q", repeated.Tokens)
	}
	if repeated.Nodes != nil {
		say("revoked again the earlier keys of %q", repeated.Nodes)
	}
	if repeated.Missed != nil {
		say("the cell may still lack some tokens or revocations, so run `token sync` once this is mended: %v", repeated.Missed)
	}
	return repeated.Working, nil
}

// checkTokens fails if a token may have been revoked in the lost time, and nothing is left that would know.
// The operator vouches for their own by using it, unless the restore put it there.
func (p *Program) checkTokens(ctx context.Context, d *config.Deployment, cells mover.Cells, working []*wire.Token) error {
	if !layout.MayLackRevocations(d.Dir) {
		return nil
	}
	own, _ := access.Token(d.Dir) // With none, every token is named.
	digest := sha256.Sum256([]byte(own))
	unchosen := layout.HasBackedUpToken(d.Dir)
	var names []string
	for _, token := range working {
		if unchosen || !bytes.Equal(token.Sha256, digest[:]) {
			names = append(names, token.Name)
		}
	}
	survived := func(cell string) bool {
		found, err := cells.Tenancies(ctx, cell)
		return err == nil && !found.Fenced && !found.HearingShims
	}
	if names == nil || slices.ContainsFunc(cells.Names(), survived) {
		return nil
	}
	return fmt.Errorf(p.App.Say("this folder came from a backup, so any of the tokens %q may have been revoked since, and would work again. "+
		"Run `{name} token revoke` for each that was, repeat any revocation of a node's key, and then add --tokens-checked"), names)
}
