package trial

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"
	"unicode"

	"larchfield.example/unidose/internal/core/wire/batch"
	"larchfield.example/unidose/internal/node/callee"
	"larchfield.example/unidose/internal/node/connector"
)

const maxShownBytes = 2000

func (t *Trial) say(format string, args ...any) {
	t.printing.Lock()
	defer t.printing.Unlock()
	fmt.Fprintf(t.Out, format+"\n", args...)
}

// oneLine keeps what a system sent from steering the terminal.
func oneLine(text []byte) string {
	return strings.Join(strings.FieldsFunc(string(text[:min(len(text), maxShownBytes)]), func(r rune) bool { return r == ' ' || !unicode.IsPrint(r) }), " ")
}

// showRequest shows no header's value, since any may be a secret.
func (t *Trial) showRequest(vote *batch.Vote) error {
	api := t.Connector.API
	if api == nil {
		t.say("  %s %s", vote.Call, oneLine(vote.Request))
		return nil
	}
	request, err := api.Request(vote)
	if err != nil {
		return err
	}
	for name := range api.SecretHeaders {
		request.Header.Set(name, "")
	}
	if api.OAuth2 != nil {
		request.Header.Set("Authorization", "")
	}
	body, err := io.ReadAll(request.Body)
	t.say("  %s %s\n  with the headers %s\n  %s", request.Method, request.URL.RequestURI(), strings.Join(slices.Sorted(maps.Keys(request.Header)), ", "), body)
	return err
}

func kindOf(vote *batch.Vote) string {
	switch {
	case vote.Lookup:
		return "lookup"
	case vote.Redelivery:
		return "redelivery"
	case vote.IsQuestion():
		return "settle"
	}
	return "call"
}

func (t *Trial) showResponse(vote *batch.Vote, response *http.Response, body []byte) {
	match := ""
	if api := t.Connector.API; api != nil {
		if _, line, err := api.Reply(vote, response.StatusCode, response.Header, body); err == nil {
			match = fmt.Sprintf(", which line %d of the mapping matches", line)
		}
	}
	t.say("  %s got %d %s%s", kindOf(vote), response.StatusCode, oneLine(body), match)
}

func (t *Trial) showOutcome(vote *batch.Vote, o outcome) {
	said := "the reply is " + oneLine(o.reply)
	if o.err != nil {
		said = o.err.Error()
	}
	if declined, is := errors.AsType[*connector.Declined](o.err); is {
		if refusal, is := errors.AsType[*callee.Refusal](declined.Why); is {
			said = "the service refused it: " + oneLine([]byte(refusal.Problem.Error()))
		}
	}
	t.say("  %s %s, after %v: %s", kindOf(vote), vote.Call, o.took.Round(time.Millisecond), said)
}
