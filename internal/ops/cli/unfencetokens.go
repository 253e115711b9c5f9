package cli

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"slices"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/ops/backup"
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

// mayLackRevocations reports whether something may have been revoked in the lost time, and nothing is left that would know.
func mayLackRevocations(ctx context.Context, d *config.Deployment, cells mover.Cells) bool {
	survived := func(cell string) bool {
		found, err := cells.Tenancies(ctx, cell)
		return err == nil && !found.Fenced && !found.HearingShims
	}
	return layout.MayLackRevocations(d.Dir) && !slices.ContainsFunc(cells.Names(), survived)
}

// checkTokens fails if a person must then say which tokens are good. The operator vouches for
// their own by using it, unless the restore put it there.
func (p *Program) checkTokens(d *config.Deployment, working []*wire.Token) error {
	own, _ := access.Token(d.Dir) // With none, every token is named.
	digest := sha256.Sum256([]byte(own))
	unchosen := layout.HasBackedUpToken(d.Dir)
	var names []string
	for _, token := range working {
		if unchosen || !bytes.Equal(token.Sha256, digest[:]) {
			names = append(names, token.Name)
		}
	}
	if names == nil {
		return nil
	}
	return fmt.Errorf(p.App.Say("this folder came from a backup, so any of the tokens %q may have been revoked since, and would work again. "+
		"Run `{name} token revoke` for each that was, repeat any revocation of a node's key, and then add --tokens-checked"), names)
}

// revokeReplacedKeys needs no person's word, since the restore of the folder gave every node a new key.
func revokeReplacedKeys(ctx context.Context, stores operator.TokenStores, cell *config.Cell, why string, say func(string, ...any)) error {
	ctx, cancel := context.WithTimeout(ctx, stores.Patience)
	defer cancel()
	nodes, err := operator.RevokeReplaced(ctx, stores.Deployment, stores.Replicas, cell, why)
	if err != nil {
		return fmt.Errorf("this folder came from a backup, and the nodes' earlier keys could not be revoked: %w. Repeat any revocation of a node's key, and then add --tokens-checked", err)
	}
	say("revoked the earlier keys of %q, since some may have been revoked after the backup. Repeat any revocation for another node", nodes)
	return nil
}

// tellBackups notes at their places that the token is revoked, if the cells or the deployment's folder now say so.
func tellBackups(ctx context.Context, d *config.Deployment, name string, cellsKnow bool) error {
	if !backup.HasPlaces(d.Dir) {
		return nil
	}
	tokens, err := access.List(d.App, d.Dir)
	i := slices.IndexFunc(tokens.GetTokens(), func(token *wire.Token) bool { return token.Name == name && (cellsKnow || token.Revoked != nil) })
	if i < 0 {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, restartPatience)
	defer cancel()
	told := make(chan error, 1)
	go func() { // A write to a volume that has hung may never return.
		var failed error
		for _, cell := range d.CellNames() {
			failed = errors.Join(failed, backup.NoteRevoked(ctx, d.Dir, cell, tokens.Tokens[i].Sha256))
		}
		told <- failed
	}()
	select {
	case err := <-told:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// setAsideIfRevoked keeps a copy of the folder's token from passing for the operator's own. The restore then makes another.
func setAsideIfRevoked(ctx context.Context, restore backup.Restore, cells []string, dir string) error {
	kept, _ := access.Token(dir) // With none, there is no note.
	digest := sha256.Sum256([]byte(kept))
	if revoked, err := backup.IsRevoked(ctx, restore.Bucket, cells, digest[:]); !revoked {
		return err
	}
	path := access.TokenFile(dir)
	restore.Say("The token in %s was revoked, so it is set aside.", path)
	return os.Rename(path, path+".revoked")
}
