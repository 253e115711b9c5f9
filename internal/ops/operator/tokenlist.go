package operator

import (
	"bytes"
	"slices"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/setup/access"
	"larchfield.example/unidose/internal/setup/config"
)

// The stores can differ for good, since each keeps the first token that it hears of for a name or a secret. That comes
// of two operators, each of whom could reach only some cells, or of a thief who wants a token that nobody sees.

const inFile = "tokens.toml"

// distinct lists each token once for each form in which a store holds it. held has each cell's tokens, or nil if
// that cell was missed.
func distinct(cells []config.Cell, held []*wire.Tokens, filed *wire.Tokens) []access.Entry {
	var tokens []*wire.Token
	var holders [][]string
	byName, answered := map[string][]int{}, 0
	find := func(token *wire.Token, matches func(listed *wire.Token) bool) int {
		for _, at := range byName[token.Name] {
			if matches(tokens[at]) {
				return at
			}
		}
		byName[token.Name] = append(byName[token.Name], len(tokens))
		tokens, holders = append(tokens, token), append(holders, nil)
		return len(tokens) - 1
	}
	for i, list := range held {
		if list != nil {
			answered++
		}
		for _, token := range list.GetTokens() {
			at := find(token, func(listed *wire.Token) bool {
				return alike(listed, token) && (listed.Revoked == nil) == (token.Revoked == nil)
			})
			holders[at] = append(holders[at], cells[i].Name)
		}
	}
	for _, token := range filed.GetTokens() {
		// A file that has missed a revocation brings no token back.
		find(token, func(listed *wire.Token) bool {
			return alike(listed, token) && (listed.Revoked != nil || token.Revoked == nil)
		})
	}
	entries := access.Entries(&wire.Tokens{Tokens: tokens})
	for i := range entries {
		if len(holders[i]) == 0 && answered > 0 {
			entries[i].OnlyIn = []string{inFile}
		} else if len(holders[i]) < answered {
			entries[i].OnlyIn = holders[i]
		}
	}
	return entries
}

// disputed returns the names of the tokens that are not revoked, and that a union of the lists has otherwise or not at all.
func disputed(lists []*wire.Tokens) (names []string) {
	standing := map[string]*wire.Token{}
	for _, token := range union(lists).GetTokens() {
		standing[token.Name] = token
	}
	for _, list := range lists {
		for _, token := range list.GetTokens() {
			first := standing[token.Name]
			if token.Revoked == nil && (first == nil || first.Revoked == nil && !alike(first, token)) && !slices.Contains(names, token.Name) {
				names = append(names, token.Name)
			}
		}
	}
	return names
}

// alike reports whether two tokens of one name let the same holder do the same things, for as long.
func alike(a, b *wire.Token) bool {
	return bytes.Equal(a.Sha256, b.Sha256) && a.Certificate == b.Certificate && a.ExpiresMs == b.ExpiresMs &&
		slices.Equal(a.Tenants, b.Tenants) && slices.Equal(a.Roles, b.Roles)
}
