package hl7

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/front/host"
	"larchfield.example/unidose/internal/setup/access"
	"larchfield.example/unidose/once"
	"larchfield.example/unidose/once/er7"
	"larchfield.example/unidose/once/mllp"
)

// dial serves the door, with no gate that could close a connection, and connects to it.
func (f *fixture) dial(t *testing.T) (net.Conn, *mllp.Reader) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	attend := func(ctx context.Context, conn *host.Conn) { f.attend(ctx, conn) }
	go (&host.Host{Keeper: f.keeper}).Serve(t.Context(), host.TCPDoor{Attend: attend}, listener)
	socket, err := net.Dial("tcp", listener.Addr().String())
	must(t, err)
	t.Cleanup(func() { socket.Close() })
	must(t, socket.SetDeadline(time.Now().Add(time.Minute)))
	return socket, mllp.NewReader(socket, maxMessageBytes)
}

// A tokenLog is an access.Log that a test writes to.
type tokenLog struct{ tokens atomic.Pointer[wire.Tokens] }

func (l *tokenLog) Tokens() *wire.Tokens                    { return l.tokens.Load() }
func (*tokenLog) Time() access.CellTime                     { return access.CellTime{NowMS: time.Now().UnixMilli()} }
func (*tokenLog) CatchUp() bool                             { return true }
func (*tokenLog) Offer(context.Context, *wire.Tokens) error { return nil }

func TestATokenIsCheckedAgainForEachMessageOfAConnection(t *testing.T) {
	f, log := newFixture(t), &tokenLog{}
	f.keeper.Follow(log)
	socket, reader := f.dial(t)
	for _, want := range []string{"AA", "AR :unauthorized"} {
		_, err := socket.Write(mllp.Append(nil, f.complete(message("d1"))))
		must(t, err)
		ack, err := reader.Next()
		must(t, err)
		if summary(t, ack) != want {
			t.Fatalf("got %q, want %s", ack, want)
		}
		log.tokens.Store(&wire.Tokens{Tokens: []*wire.Token{access.Revocation("ordering")}})
	}
}

func TestAConnectionOutlastsBadMessagesButNotABadToken(t *testing.T) {
	f := newFixture(t)
	socket, reader := f.dial(t)
	for _, step := range []struct {
		text string
		acks []string
	}{
		{message("d1"), []string{"AA"}},
		{message("d2") + "NTE|" + strings.Repeat("x", maxMessageBytes), []string{"AE :too_long"}},
		{edit(message("d1"), "o1", "o2", "MODE", "AL|AL"), []string{"CA", "AA"}},
		{"MSH|^~\\&|||||||ACK|a1|P|2.5\rMSA|CA|x", nil},
		{edit(message("d1"), "o1", "o3"), []string{"AA"}},
		{edit(message("d3"), "TOKEN", "guess"), []string{"AR :unauthorized"}},
	} {
		_, err := socket.Write(mllp.Append(nil, f.complete(step.text)))
		must(t, err)
		for _, want := range step.acks {
			ack, err := reader.Next()
			must(t, err)
			if summary(t, ack) != want || !bytes.Contains(ack, []byte("|m1|")) {
				t.Fatalf("got %q, want %s", ack, want)
			}
		}
	}
	if _, err := reader.Next(); !errors.Is(err, io.EOF) {
		t.Errorf("after a bad token: %v", err)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.placed) != 3 {
		t.Errorf("three orders under one MSH-10 placed %v", f.placed)
	}
}

func FuzzMessage(f *testing.F) {
	f.Add(message("d1", "rejected"))
	f.Add(edit(message("d1", "d2"), "MODE", "AL|AL", "\r", "\n", "2.5.1", "2.3", "o2", `o\X32\`))
	f.Add(edit(message("d1"), "RDE^O11", "OMP^O09", "RXE||d1^name", "RXO|d1||", "083000", "083000.12-0500"))
	door := newFixture(f)
	f.Fuzz(func(t *testing.T, text string) {
		door.placed, door.cancelled = nil, nil
		code, _, _ := strings.Cut(door.exchange(t, text), " ")
		for _, order := range door.placed {
			if _, err := order.Request(); err != nil || order.Hospital != "h1" || !strings.Contains(text, "TOKEN") {
				t.Fatalf("placed %v: %v", order, err)
			}
		}
		sent, _ := er7.Parse([]byte(text))
		if orders := len(sent.All("ORC")); (code == er7.AA || code == er7.CA) && (orders == 0 || len(door.placed)+len(door.cancelled) != orders) {
			t.Fatalf("%s for %d orders, of which %d were placed", code, orders, len(door.placed))
		}
	})
}

func (f *fixture) open(ctx context.Context, authenticate func(string) (once.Grant, error), frame []byte, tooLong bool) *exchange {
	return f.Door.open(ctx, authenticate, parse(frame, tooLong))
}

type countingDesk struct {
	*fakeDesk
	refusals atomic.Int32
}

func (d *countingDesk) NoteRefusal(err error, _ once.Grant, _ string, _ once.About) error {
	if err != nil {
		d.refusals.Add(1)
	}
	return err
}

func TestASendersOwnACKIsNoRefusal(t *testing.T) {
	f := newFixture(t)
	desk := &countingDesk{fakeDesk: f.fakeDesk}
	f.service = desk
	socket, reader := f.dial(t)
	for _, text := range []string{message("d1"), "MSH|^~\\&|||||||ACK|a1|P|2.5\rMSA|CA|x", message("d1")} {
		_, err := socket.Write(mllp.Append(nil, f.complete(text)))
		must(t, err)
	}
	for range 2 {
		_, err := reader.Next()
		must(t, err)
	}
	if got := desk.refusals.Load(); got != 0 {
		t.Errorf("the trail has %d refusals", got)
	}
}
