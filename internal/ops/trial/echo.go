package trial

import (
	"context"
	"errors"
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
	if !vote.Lookup {
		if !strings.EqualFold(api.Echoed(response.Header, body), vote.Call) {
			t.unnamed.Add(1)
		}
		return
	}
	_, _, notFound := api.Reply(vote, response.StatusCode, response.Header, body)
	_, _, noReply := api.Reply(t.redelivery(vote.Call), response.StatusCode, response.Header, body)
	if notFound != nil && noReply == nil {
		t.lookalikes.Add(1)
	}
}

func (t *Trial) echoed(context.Context, outcome) error {
	if count := t.unnamed.Load(); count > 0 {
		return fmt.Errorf("%d of them did not, and each such response leaves its call in doubt", count)
	}
	if t.lookalikes.Load() > 0 {
		return errors.New("so did that of a lookup which found nothing, and it matches a reply of the call: give that reply a when")
	}
	return nil
}
