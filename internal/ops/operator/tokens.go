package operator

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"syscall"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/setup/access"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/once/onceclient"
)

// tokensPerAct keeps an act within the limit on a body.
const tokensPerAct = 16

// TokenStores are the places that hold a deployment's tokens: each cell's log, and
// tokens.toml in the deployment's folder.
type TokenStores struct {
	Deployment *config.Deployment
	Replicas   *onceclient.Client
	// Patience is how long a cell that is not answering is waited for.
	Patience time.Duration
}

// Merged is what came of asking every store.
type Merged struct {
	// Entries, which only List gives, has each token as any store holds it.
	Entries []access.Entry
	// Missed says which cells were not reached, and why.
	Missed error
	// Unfiled says why tokens.toml could not be written.
	Unfiled error
	// Disputed names the tokens that the stores can't agree on.
	Disputed error
}

// List returns the tokens of all the stores, and changes none.
func (s TokenStores) List(ctx context.Context) (Merged, error) {
	filed, err := access.List(s.Deployment.App, s.Deployment.Dir)
	if err != nil {
		return Merged{}, err
	}
	held, missed := make([]*wire.Tokens, len(s.Deployment.Cells)), make([]error, len(s.Deployment.Cells))
	s.eachCell(ctx, missed, func(ctx context.Context, i int, cell *config.Cell) (err error) {
		held[i], err = s.read(ctx, cell)
		return err
	})
	return Merged{Entries: distinct(s.Deployment.Cells, held, filed), Missed: errors.Join(missed...)}, nil
}

// Merge makes the changes, each a new token or a revocation, and gives every store all
// that the others hold. So it also mends whatever an earlier command missed. But nothing
// may stand in a revocation's way: it needs no readable file, and brings the cells only
// other revocations.
func (s TokenStores) Merge(ctx context.Context, changes ...*wire.Token) (Merged, error) {
	revoking := slices.ContainsFunc(changes, func(change *wire.Token) bool { return change.Revoked != nil })
	filed, err := access.List(s.Deployment.App, s.Deployment.Dir)
	if err != nil && !revoking {
		return Merged{}, err
	}
	urgent := slices.Clone(filed.GetTokens())
	for _, change := range changes {
		if change.Revoked != nil {
			urgent = append(urgent, change)
		} else if err := access.CheckIssue(s.Deployment.App, filed, change); err != nil {
			return Merged{}, err
		}
	}
	// Each cell is told of a revocation as soon as it answers, so that one which is down
	// delays no other. A new token waits until all have been asked: if one has its name
	// already, the others must stay free for the token that has it.
	held, missed := make([]*wire.Tokens, len(s.Deployment.Cells)), make([]error, len(s.Deployment.Cells))
	s.eachCell(ctx, missed, func(ctx context.Context, i int, cell *config.Cell) (err error) {
		if held[i], err = s.read(ctx, cell); err != nil {
			return err
		}
		held[i], err = s.tell(ctx, cell, held[i], urgent, revoking)
		return err
	})
	// A union would hide a token whose name or secret another store has used otherwise.
	every := &wire.Tokens{}
	for _, tokens := range append(held, filed) {
		every.Tokens = append(every.Tokens, tokens.GetTokens()...)
	}
	if err := access.CheckChanges(s.Deployment.App, every, changes); err != nil {
		return Merged{}, err
	}
	all := union(append(held, filed)).With(changes...)
	s.eachCell(ctx, missed, func(ctx context.Context, i int, cell *config.Cell) (err error) {
		held[i], err = s.tell(ctx, cell, held[i], all.Tokens, revoking)
		return err
	})
	_, unfiled := access.Record(s.Deployment.App, s.Deployment.Dir, union(held), concerning(all, changes)...)
	merged := Merged{Missed: errors.Join(missed...), Unfiled: unfiled}
	if names := disputed(append(held, filed)); names != nil {
		merged.Disputed = fmt.Errorf("each of %q is not the same token in every cell, as `token list` shows: revoke it, and issue a token with a new name", names)
	}
	return merged, nil
}

// concerning leaves out the revocation of a token that only some cell has, and that the file therefore can't hold.
func concerning(all *wire.Tokens, changes []*wire.Token) []*wire.Token {
	return slices.DeleteFunc(slices.Clone(changes), func(change *wire.Token) bool {
		return !slices.ContainsFunc(all.Tokens, func(token *wire.Token) bool { return token.Name == change.Name })
	})
}

func union(lists []*wire.Tokens) (all *wire.Tokens) {
	for _, list := range lists {
		all = all.With(list.GetTokens()...)
	}
	return all
}

// eachCell visits, side by side, the cells that have not been missed yet.
func (s TokenStores) eachCell(ctx context.Context, missed []error, visit func(context.Context, int, *config.Cell) error) {
	ctx, cancel := context.WithTimeout(ctx, s.Patience)
	defer cancel()
	var visits sync.WaitGroup
	for i := range s.Deployment.Cells {
		if missed[i] == nil {
			visits.Go(func() { missed[i] = visit(ctx, i, &s.Deployment.Cells[i]) })
		}
	}
	visits.Wait()
}

func (s TokenStores) read(ctx context.Context, cell *config.Cell) (*wire.Tokens, error) {
	if s.stopped(ctx, cell) {
		return nil, fmt.Errorf("cell %s: it is not running", cell.Name)
	}
	var body json.RawMessage
	if err := s.Replicas.DoInCell(ctx, cell.Replicas[0].URL(), http.MethodGet, "/v1/tokens", nil, &body); err != nil {
		return nil, fmt.Errorf("cell %s: %w", cell.Name, err)
	}
	tokens := &wire.Tokens{}
	return tokens, protojson.Unmarshal(body, tokens)
}

// stopped reports whether every replica refuses connections, so that there is nothing to wait for.
func (s TokenStores) stopped(ctx context.Context, cell *config.Cell) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	refusals := make(chan bool, len(cell.Machines()))
	for _, url := range cell.MachineURLs() {
		go func() {
			_, err := s.Replicas.Status(ctx, url)
			refusals <- errors.Is(err, syscall.ECONNREFUSED)
		}()
	}
	for range cell.Machines() {
		if !<-refusals {
			return false
		}
	}
	return true
}

// tell gives a cell those of the tokens that it lacks, and returns what it then holds.
func (s TokenStores) tell(ctx context.Context, cell *config.Cell, held *wire.Tokens, tokens []*wire.Token, revokedOnly bool) (*wire.Tokens, error) {
	for _, batch := range held.Lacks(tokens...) {
		if revokedOnly && batch[0].Revoked == nil {
			break
		}
		for news := range slices.Chunk(batch, tokensPerAct) {
			act := &wire.Act{Why: s.Deployment.App.Name + " token", Kind: &wire.Act_MergeTokens{MergeTokens: &wire.Tokens{Tokens: news}}}
			if err := Act(ctx, s.Replicas, cell, act); err != nil {
				return held, err
			}
			held = held.With(news...)
		}
	}
	return held, nil
}
