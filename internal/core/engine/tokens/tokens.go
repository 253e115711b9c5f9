// Package tokens keeps a cell's list of its clients' tokens.
package tokens

import (
	"fmt"
	"math"
	"strings"

	"larchfield.example/unidose/internal/core/engine/table"
	"larchfield.example/unidose/internal/core/wire"
)

// key is on the disk and not in the saved state, which is written whole every second.
const key = "Tokens"

// These bound the list, which is written whole at each change, and which every token
// command reads.
const maxTokens, maxBytes = 20_000, 8 << 20

// A List is empty until it is loaded or merged into.
type List struct {
	all *wire.Tokens
	// byName has them all, and ending those that are revoked or will expire.
	byName, ending map[string]*wire.Token
}

func index(all *wire.Tokens) List {
	byName, ending := map[string]*wire.Token{}, map[string]*wire.Token{}
	for _, token := range all.Tokens {
		if byName[token.Name] = token; token.Ended(math.MaxInt64) {
			ending[token.Name] = token
		}
	}
	return List{all, byName, ending}
}

// Load reads the list from the table.
func (l *List) Load(t *table.Table) error {
	all := &wire.Tokens{}
	if err := all.UnmarshalVT(t.Get(key)); err != nil {
		return fmt.Errorf("decoding the tokens: %w", err)
	}
	*l = index(all)
	return nil
}

// Merge adds tokens and revocations, and stores the list. With an error it has changed nothing.
func (l *List) Merge(t *table.Table, news *wire.Tokens) error {
	for _, token := range news.GetTokens() {
		if l.all.Clashes(token) {
			return fmt.Errorf("token %q: its name or sha256 is already in use", token.Name)
		}
	}
	merged := l.all.With(news.GetTokens()...)
	size := merged.SizeVT()
	// A revocation of a listed token needs no room. A token that a full list left in a
	// replica's file works all the same, so as much room again is kept for revoking those.
	for _, added := range merged.Tokens[len(l.all.GetTokens()):] {
		room := 1
		if added.Revoked != nil {
			room = 2
		}
		if len(merged.Tokens) > room*maxTokens || size > room*maxBytes {
			return fmt.Errorf("a cell keeps at most %d tokens, in %d MiB", maxTokens, maxBytes>>20)
		}
	}
	*l = index(merged)
	t.Set(key, wire.Marshal(merged))
	return nil
}

// All returns a list that is never changed. A change makes a new one.
func (l *List) All() *wire.Tokens { return l.all }

// Ended reports whether the named token is revoked, or has expired at that time.
func (l *List) Ended(name string, atMS int64) bool { return l.ending[name].Ended(atMS) }

// KeepName returns a copy of a sender's name, which costs nothing for one of the list's tokens.
func (l *List) KeepName(sender string) string {
	if token := l.byName[sender]; token != nil {
		return token.Name
	}
	return strings.Clone(sender)
}
