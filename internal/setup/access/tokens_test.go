package access

import (
	"testing"

	"larchfield.example/unidose/internal/core/wire"
)

func TestATokenWithTextThatCannotBePrintedIsRefused(t *testing.T) {
	for text, good := range map[string]bool{
		"ward 3": true, "Ærø\u00a0–病棟": true, "a\x00": false, "a\x1b[2K": false, "a\n": false, "a\u009b": false, "a\u202e": false, "a\xff": false,
	} {
		for field, change := range map[string]func(*wire.Token){
			"name":     func(token *wire.Token) { token.Name = text },
			"hospital": func(token *wire.Token) { token.Tenants = append(token.Tenants, text) },
			"issuer":   func(token *wire.Token) { token.Issued.By = text },
			"revoker":  func(token *wire.Token) { token.Revoked = &wire.Signoff{By: text} },
			"revocation": func(token *wire.Token) {
				token.Sha256, token.Revoked = nil, &wire.Signoff{By: text}
			},
		} {
			token, _ := NewToken(hospitals, "ehr", []string{"h1"}, AllRoles())
			if change(token); (ValidateChange(hospitals, token) == nil) != good {
				t.Errorf("%q as its %s: %v", text, field, ValidateChange(hospitals, token))
			}
		}
	}
}
