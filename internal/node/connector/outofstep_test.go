package connector

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"larchfield.example/unidose/internal/core/wire/batch"
	"larchfield.example/unidose/internal/setup/config"
)

func response(status int, body string) string {
	return fmt.Sprintf("HTTP/1.1 %d X\r\nContent-Length: %d\r\n\r\n%s", status, len(body), body)
}

func answerTo(call string) string { return response(200, `{"call":"`+call+`","reply":{}}`) }

// connectToScript has one socket, whose server writes the next of the texts after each request.
func connectToScript(t *testing.T, texts ...string) Connection {
	ours, theirs := net.Pipe()
	go func() {
		requests := bufio.NewReader(theirs)
		for _, text := range texts {
			if request, err := http.ReadRequest(requests); err == nil {
				_, _ = io.Copy(io.Discard, request.Body)
				fmt.Fprint(theirs, text)
			}
		}
	}()
	connector := &Connector{System: &config.System{Address: "cabinet", Sockets: 1}, CallTime: 3 * time.Second}
	connection, err := connector.dialHTTP(t.Context(), func(context.Context) (net.Conn, error) { return ours, nil })
	must(t, err)
	t.Cleanup(connection.Close)
	return connection
}

// What is left over from one call comes only once the next has been written, as it does on a busy socket.
func TestWhatIsLeftOfOneResponseCostsTheSocketsNextCallsNothing(t *testing.T) {
	for name, c := range map[string]struct {
		first, leftOver string
		want            []string
	}{
		"it comes three times":         {answerTo("a"), answerTo("a") + answerTo("a"), []string{"a {}", "a {}", "a {}"}},
		"it follows a receipt":         {response(202, ""), answerTo("a"), []string{"no answer [a]", "a {}"}},
		"it follows another call's":    {answerTo("z"), answerTo("a"), []string{"garbled [a]", "a {}"}},
		"a line end follows its bytes": {answerTo("a"), "\r\n", []string{"a {}"}},
		"each copy has a line end":     {answerTo("a"), "\r\n" + answerTo("a") + "\r\n", []string{"a {}", "a {}"}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				connection := connectToScript(t, c.first, c.leftOver+answerTo("b"), answerTo("c"))
				connection.Send([]*batch.Vote{callVote("a"), callVote("b"), callVote("c")})
				wantReceived(t, connection, append(c.want, "b {}", "c {}")...)
			})
		})
	}
}

func TestAnIdleSocketPassesOnOnlyRepliesToItsPreviousCallBeforeItEnds(t *testing.T) {
	for name, c := range map[string]struct {
		leftOver string
		repeats  int
	}{
		"a second reply":          {answerTo("a"), 1},
		"a second and a third":    {answerTo("a") + "\r\n" + answerTo("a"), 2},
		"a reply and a farewell":  {answerTo("a") + response(408, ""), 1},
		"a farewell":              {response(408, `{"call":"a","reply":{}}`), 0},
		"another call's reply":    {answerTo("z"), 0},
		"a void":                  {response(200, `{"call":"a","void":true}`), 0},
		"a reply that never ends": {strings.TrimSuffix(answerTo("a"), "}"), 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				connection, began := connectToScript(t, answerTo("a")+c.leftOver), time.Now()
				connection.Send([]*batch.Vote{callVote("a")})
				wantReceived(t, connection, slices.Repeat([]string{"a {}"}, 1+c.repeats)...)
				if reply, err := connection.Receive(); !errors.Is(err, ErrWorn) || time.Since(began) > lastWordsTime {
					t.Fatalf("got %v, %v after %v", reply, err, time.Since(began))
				}
				if unsent := drain(t, connection); len(unsent) > 0 {
					t.Errorf("handed back %v", unsent)
				}
			})
		})
	}
}

func TestAQuestionOnItsCallsOwnSocketTakesThatCallsReply(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connection := connectToScript(t, response(500, ""), answerTo("a"), answerTo("b"))
		connection.Send([]*batch.Vote{callVote("a"), {Call: "a"}, callVote("b")})
		wantReceived(t, connection, "no answer [a]", "a {}", "b {}")
	})
}

// The shim takes a void for the answer to any question that is out, and the call is then made again.
func TestAVoidCountsOnlyInAnswerToItsOwnQuestion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connection := connectToScript(t, response(504, ""), response(200, `{"call":"a","void":true}`)+answerTo("b"))
		connection.Send([]*batch.Vote{callVote("a"), {Call: "b"}})
		wantReceived(t, connection, "no answer [a]", "b {}")
	})
}

func TestAnEndlessRunOfRepeatsEndsItsSocket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		repeat := response(200, `{"call":"a","reply":{}}`+strings.Repeat(" ", 60_000))
		whole := maxResponseBytes / len(repeat)
		connection := connectToScript(t, repeat, strings.Repeat(repeat, whole+1))
		connection.Send([]*batch.Vote{callVote("a"), callVote("b")})
		wantReceived(t, connection, append(slices.Repeat([]string{"a {}"}, 1+whole), "endless [b]")...)
	})
}
