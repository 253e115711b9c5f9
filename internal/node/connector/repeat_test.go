package connector

import (
	"errors"
	"net/http"
	"testing"
	"testing/synctest"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/core/wire/batch"
)

func TestARepeatedVoidIsQuizzedOnItsOwnSocket(t *testing.T) {
	void, failed := &wire.Reply{Call: "c"}, &wire.Reply{Call: "c", FailedQuiz: true}
	for name, story := range map[string]struct {
		server  *pipeServer
		repeats bool
		// toQuiz is each socket's second response.
		toQuiz string
		want   *wire.Reply
	}{
		"the call's database":      {&pipeServer{}, true, answerTo("last"), void},
		"a spare":                  {&pipeServer{}, true, response(200, `{"call":"last","void":true}`), failed},
		"a gateway's error":        {&pipeServer{}, true, response(503, ""), nil},
		"a close that is told":     {&pipeServer{closesEach: true, announcesClose: true}, true, "", void},
		"a close that is not told": {&pipeServer{closesEach: true}, true, "", void},
		"a cell's own question":    {&pipeServer{}, false, "", &wire.Reply{Call: "c", Bare: true}},
	} {
		synctest.Test(t, func(t *testing.T) {
			story.server.responder = func() func(*http.Request) string {
				next := response(200, `{"call":"c","void":true}`)
				return func(*http.Request) (answer string) {
					answer, next = next, story.toQuiz
					return answer
				}
			}
			connection := story.server.connect(t, 8)
			connection.Send([]*batch.Vote{{Call: "c", Quizzes: "last", Repeat: story.repeats}})
			got, err := connection.Receive()
			if _, declined := errors.AsType[*Declined](err); !got.EqualVT(story.want) || declined != (story.want == nil) {
				t.Errorf("%s gave %v and %v", name, got, err)
			}
		})
	}
}
