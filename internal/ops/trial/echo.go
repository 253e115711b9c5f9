package trial

import (
	"context"
	"fmt"
	"net/http"
	"strings"

	"larchfield.example/unidose/internal/core/wire/batch"
)

// witness is shown each HTTP response.
func (t *Trial) witness(vote *batch.Vote, response *http.Response, body []byte) {
	t.showResponse(vote, response, body)
	api := t.Connector.API
	if api == nil || !api.Echoes() {
		return
	}
	if !vote.Lookup && !strings.EqualFold(api.Echoed(response.Header, body), vote.Call) {
		t.unnamed.Add(1)
	}
}

func (t *Trial) echoed(context.Context, outcome) error {
	if count := t.unnamed.Load(); count > 0 {
		return fmt.Errorf("%d of them did not, and each such response leaves its call in doubt", count)
	}
	return nil
}
