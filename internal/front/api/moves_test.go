package api

import (
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"larchfield.example/unidose/internal/core/wire"
)

// The command that revokes a token reads the list first, and a client reads only so much.
func TestAListOfTokensIsAtMostTwiceAsLongAsTheCellKeepsIt(t *testing.T) {
	for _, name := range []string{"", "<", `"`, "&"} {
		list := &wire.Tokens{Tokens: []*wire.Token{{Tenants: slices.Repeat([]string{strings.Repeat(name, 100)}, 1000)}}}
		answer := httptest.NewRecorder()
		if err := writeMessage(answer, list); err != nil || answer.Body.Len() > 2*list.SizeVT() {
			t.Errorf("%d bytes of %q became %d, with the error %v", list.SizeVT(), name, answer.Body.Len(), err)
		}
	}
}
