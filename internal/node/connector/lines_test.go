package connector

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/core/wire/batch"
	"larchfield.example/unidose/internal/setup/config"
)

// bothEnds returns a connection, and the outside system's end of it.
func bothEnds(t *testing.T) (Connection, net.Conn) {
	listener := listenAnywhere(t)
	connection := connect(t, config.System{Address: listener.Addr().String()}, time.Minute)
	system, err := listener.Accept()
	must(t, err)
	t.Cleanup(func() { system.Close() })
	return connection, system
}

func TestCallsAndSettlesAreWrittenAsTheContractsLines(t *testing.T) {
	connection, system := bothEnds(t)
	connection.Send([]*batch.Vote{{Call: "a:1", Request: []byte(`{"drug":"d1"}`)}, {Call: "a:2"}})
	reader := bufio.NewReader(system)
	for _, want := range []string{`{"call":"a:1","request":{"drug":"d1"}}`, `{"settle":"a:2"}`} {
		if got, err := reader.ReadString('\n'); got != want+"\n" {
			t.Fatalf("the system read %q (%v), want %s", got, err, want)
		}
	}
}

// describe puts what Receive gave in a few words.
func describe(reply *wire.Reply, err error) string {
	if declined, is := errors.AsType[*Declined](err); is && declined.Report.NoReply {
		return "no answer [" + declined.Vote.Call + "]"
	} else if is && declined.Report.Refused {
		return fmt.Sprintf("refused for %d ms", declined.Report.RetryAfterMs)
	}
	bad, isBad := errors.AsType[*BadReply](err)
	switch {
	case err == nil:
		return reply.Call + " " + string(reply.Body)
	case !isBad:
		return "the end"
	case bad.NoAnswer:
		return fmt.Sprint("no answer ", bad.Calls)
	case bad.Endless:
		return fmt.Sprint("endless ", bad.Calls)
	case bad.Performed:
		return fmt.Sprint("performed ", bad.Calls)
	}
	return fmt.Sprint("garbled ", bad.Calls)
}

func wantReceived(t *testing.T, connection Connection, wants ...string) {
	t.Helper()
	for _, want := range wants {
		if got := describe(connection.Receive()); got != want {
			t.Fatalf("got %.100q, want %q", got, want)
		}
	}
}

var tooLong, pastKeeping = strings.Repeat("x", 66_000), strings.Repeat("x", 2*maxMessageBytes)

func TestOnlyAPlainReplyOrVoidIsPassedOnAndNoOtherLineEndsTheConnection(t *testing.T) {
	connection, system := bothEnds(t)
	for line, want := range map[string][]string{
		`{"call":"c","reply":{"ref": "r"}}`:                         {`c {"ref": "r"}`},
		`{"call":"c","void":true}`:                                  {`c `},
		`garbage`:                                                   {"garbled []"},
		`{"call":"c"}`:                                              {"garbled [c]"},
		`{"call":"c","void":true,"reply":{}}`:                       {"garbled [c]"},
		`{"call":"c","void":"true"}`:                                {"garbled [c]"},
		`{"call":"c","void":false,"Void":true}`:                     {"garbled [c]"},
		`{"call":"c","reply":7}`:                                    {"garbled [c]"},
		`{"call":"c","reply":null}`:                                 {"garbled [c]"},
		`{"call":"c","reply":{},"reply":{}}`:                        {"garbled [c]"},
		`{"call":"c","call":"d","reply":{}}`:                        {"garbled [c d]"},
		`{"call":"c","reply":{"ref":{"call":"d","reply":{}}`:        {"garbled [c d]"},
		`{"call":"c","reply":{"ref":"` + "\xff" + `"}}`:             {"performed [c]"},
		`{"call":"c","reply":{"ref":"` + tooLong + `"}}`:            {"performed [c]"},
		`{"reply":{"call":"d","ref":"` + tooLong + `"},"call":"c"}`: {"performed [c]"},
		`{"call":"c","reply":{"ref":` + strings.Repeat("[", 1<<20) + strings.Repeat("]", 1<<20) + `}}`: {"performed [c]"},
		`{"call":"c","reply":{"ref":"` + pastKeeping + `"}}`:                                           {"endless [c]", "endless []"},
		`{"reply":{"ref":"` + pastKeeping + `"},"call":"c"}`:                                           {"endless []", "endless [c]"},
	} {
		go io.WriteString(system, line+"\n"+`{"call":"next","reply":{}}`+"\n")
		wantReceived(t, connection, append(want, "next {}")...)
	}
	_, _ = io.WriteString(system, `{"call":"torn","reply":{"ref":`)
	system.Close()
	wantReceived(t, connection, "the end")
}

func TestAnEndlessLineIsBlamedOnItsCallAndThenEndsTheConnection(t *testing.T) {
	connection, system := bothEnds(t)
	go func() {
		for _, err := io.WriteString(system, `{"call":"c","reply":{"ref":"`); err == nil; {
			_, err = io.WriteString(system, tooLong)
		}
	}()
	wantReceived(t, connection, "endless [c]")
	if _, err := connection.Receive(); err != errEndless {
		t.Errorf("it ended with %v", err)
	}
}

// A void lets a call be sent again, so another parser must read the same word.
func FuzzDecodeLine(f *testing.F) {
	f.Add([]byte(`{"call":"a:1","reply":{"ref":"r","released":true}}`))
	f.Add([]byte(`{"call":"a:1","void":true}`))
	f.Add([]byte(`{"call":"a:1","void":true,"reply":null}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		got, err := DecodeLine(text)
		if err != nil {
			return
		}
		var want struct {
			Call  string
			Reply json.RawMessage
			Void  bool
		}
		err = json.Unmarshal(text, &want)
		if err != nil || got.Call != want.Call || want.Void != (got.Body == nil) || !want.Void && !bytes.Equal(got.Body, want.Reply) {
			t.Fatalf("%q is read as %v, and by encoding/json as %+v (%v)", text, got, want, err)
		}
	})
}

func TestABlankLineIsNoReply(t *testing.T) {
	connection, system := bothEnds(t)
	go io.WriteString(system, "\r\n"+`{"call":"c","reply":{}}`+"\r\n")
	wantReceived(t, connection, "c {}")
}

// A request that encodes itself may use json.Encoder, which ends with a newline and can indent.
func TestARequestOfSeveralLinesIsSentAsOne(t *testing.T) {
	connection, system := bothEnds(t)
	connection.Send([]*batch.Vote{{Call: "a:1", Request: []byte(`{}`)}, {Call: "a:2", Request: []byte("{\r\n\"text\":\"a\\nb\"}\n")}})
	reader := bufio.NewReader(system)
	for _, want := range []string{`{"call":"a:1","request":{}}`, `{"call":"a:2","request":{  "text":"a\nb"} }`} {
		if got, err := reader.ReadString('\n'); got != want+"\n" {
			t.Fatalf("the system read %q (%v), want %s", got, err, want)
		}
	}
}
