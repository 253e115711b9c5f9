package standin

import (
	"context"
	"fmt"
	"io"
	"net"
	"testing"
	"time"

	"golang.org/x/sync/semaphore"
)

func TestAConnectionThatWouldTakeALogsFileIsClosedUntilAnotherEnds(t *testing.T) {
	stage := runStage(t, false)
	stage.sockets = semaphore.NewWeighted(1)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithCancel(t.Context())
	ended, spec, log := make(chan error), specOf("cabinet"), logIn(t)
	go func() { ended <- stage.play(ctx, listener, spec, modelOf(spec), log) }()
	defer func() { stop(); <-ended }()
	ask := func() (conn net.Conn, answered bool) {
		if conn, err = net.Dial("tcp", listener.Addr().String()); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { conn.Close() })
		fmt.Fprintln(conn, `{"settle":"a"}`)
		_, err = io.ReadFull(conn, make([]byte, 1))
		return conn, err == nil
	}
	first, firstAnswered := ask()
	if _, answered := ask(); !firstAnswered || answered {
		t.Fatalf("the first was answered: %v, and the second: %v", firstAnswered, answered)
	}
	first.Close()
	for began, answered := time.Now(), false; !answered; _, answered = ask() {
		if time.Sleep(time.Millisecond); time.Since(began) > 10*time.Second {
			t.Fatal("no connection took its place")
		}
	}
}
