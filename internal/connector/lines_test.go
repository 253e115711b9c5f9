package connector

import (
	"bufio"
	"bytes"
	"encoding/json"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"unidose/internal/config"
	"unidose/internal/wire"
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
	connection.Send([]*wire.Vote{{Call: "a:1", Request: []byte(`{"drug":"d1"}`)}, {Call: "a:2"}})
	reader := bufio.NewReader(system)
	for _, want := range []string{`{"call":"a:1","request":{"drug":"d1"}}`, `{"settle":"a:2"}`} {
		if got, err := reader.ReadString('\n'); got != want+"\n" {
			t.Fatalf("the system read %q (%v), want %s", got, err, want)
		}
	}
}

func TestOnlyAPlainReplyOrVoidIsPassedOn(t *testing.T) {
	connection, system := bothEnds(t)
	go func() {
		defer system.Close()
		_, _ = io.WriteString(system, `garbage
{"call":"neither"}
{"call":"both","void":true,"reply":{}}
{"call":"no object","reply":7}
{"call":"replied","reply":{"ref": "r"}}
{"call":"voided","void":true}
{"call":"torn","reply":{"ref":`)
	}()
	var got []string
	for reply, err := connection.Receive(); err == nil; reply, err = connection.Receive() {
		got = append(got, reply.Call+" "+string(reply.Body))
	}
	if strings.Join(got, "|") != `replied {"ref": "r"}|voided ` {
		t.Errorf("it passed on %q", got)
	}
}

func TestAnEndlessLineEndsTheConnection(t *testing.T) {
	connection, system := bothEnds(t)
	go system.Write(make([]byte, 2*wire.MaxReplyBytes))
	if reply, err := connection.Receive(); err == nil {
		t.Errorf("it passed on %v", reply)
	}
}

// A void lets a call be sent again, so another parser must read the same word.
func FuzzDecodeLine(f *testing.F) {
	f.Add([]byte(`{"call":"a:1","reply":{"ref":"r","released":true}}`))
	f.Add([]byte(`{"call":"a:1","void":true}`))
	f.Add([]byte(`{"call":"a:1","void":true,"reply":null}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		got := decodeLine(text)
		if got == nil {
			return
		}
		var want struct {
			Call  string
			Reply json.RawMessage
			Void  bool
		}
		err := json.Unmarshal(text, &want)
		if err != nil || got.Call != want.Call || want.Void != (got.Body == nil) || !want.Void && !bytes.Equal(got.Body, want.Reply) {
			t.Fatalf("%q is read as %v, and by encoding/json as %+v (%v)", text, got, want, err)
		}
	})
}
