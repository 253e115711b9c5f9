package engine

import (
	"cmp"
	"fmt"
	"strings"

	"larchfield.example/unidose/internal/core/wire"
)

// A front door checks a token against what its replica has applied, which may be
// behind. So every command and read also names its sender, and is checked again at
// its place in the log. Nothing that follows a revocation there is done for that token.

// tokensKey is on the disk and not in the saved state, which is written whole every second.
const tokensKey = "Tokens"

// These bound the list, which is written whole at each change, and which every token
// command reads.
const maxTokens, maxTokensBytes = 20_000, 8 << 20

type tokens struct {
	list   *wire.Tokens
	byName map[string]*wire.Token
}

func indexTokens(list *wire.Tokens) tokens {
	byName := map[string]*wire.Token{}
	for _, token := range list.Tokens {
		byName[token.Name] = token
	}
	return tokens{list, byName}
}

func (e *Engine) restoreTokens() error {
	list := &wire.Tokens{}
	if err := list.UnmarshalVT(e.table.get(tokensKey)); err != nil {
		return fmt.Errorf("decoding the tokens: %w", err)
	}
	e.tokens = indexTokens(list)
	return nil
}

func (e *Engine) mergeTokens(news *wire.Tokens) error {
	for _, token := range news.GetTokens() {
		if e.tokens.list.Clashes(token) {
			return fmt.Errorf("token %q: its name or sha256 is already in use", token.Name)
		}
	}
	merged := e.tokens.list.With(news.GetTokens()...)
	size := merged.SizeVT()
	// A revocation of a listed token needs no room. A token that a full list left in a
	// replica's file works all the same, so as much room again is kept for revoking those.
	for _, added := range merged.Tokens[len(e.tokens.list.GetTokens()):] {
		room := 1
		if added.Revoked != nil {
			room = 2
		}
		if len(merged.Tokens) > room*maxTokens || size > room*maxTokensBytes {
			return fmt.Errorf("a cell keeps at most %d tokens, in %d MiB", maxTokens, maxTokensBytes>>20)
		}
	}
	e.tokens = indexTokens(merged)
	e.table.set(tokensKey, wire.Marshal(merged))
	return nil
}

// Tokens returns a list that is never changed. A change makes a new one.
func (e *Engine) Tokens() *wire.Tokens { return e.tokens.list }

// Bars reports whether the named token is revoked or has expired. A name that the cell
// does not know, such as the subject of a JWT, is left to the front door.
func (e *Engine) Bars(sender string) bool { return e.tokens.byName[sender].Ended(e.EarliestMS()) }

// MayBar is Bars, and is true too of a token whose expiry depends on whether the recent steps of the wall clocks were right.
func (e *Engine) MayBar(sender string) bool {
	_, latestMS := e.clock().Range(e.state.NowMs)
	return e.tokens.byName[sender].Ended(latestMS)
}

func (e *Engine) judgeSender(sender string) Refusal {
	switch {
	case !e.hasLibrary(1):
		if e.tokens.byName[sender].Ended(e.state.NowMs) {
			return Barred
		}
		return Accepted
	case !e.MayBar(sender):
		return Accepted
	case e.Bars(sender):
		return Barred
	}
	return TimeInDoubt
}

func senderOf(command *wire.Command) string {
	if command.GetAct().GetVouch() != "" {
		return "" // The replica records what a token did earlier, even if it has been revoked since.
	}
	return cmp.Or(command.GetAdmit().GetBy(), command.GetResolve().GetBy(), command.GetAct().GetBy(),
		command.GetMove().GetBy(), command.GetEvidence().GetBy(), command.GetClosure().GetBy(), command.GetReplay().GetBy(),
		command.GetCancel().GetBy(), command.GetOverride().GetBy())
}

// keepName returns a copy of a sender's name, which costs nothing for one of the cell's tokens.
func (e *Engine) keepName(sender string) string {
	if token := e.tokens.byName[sender]; token != nil {
		return token.Name
	}
	return strings.Clone(sender)
}
