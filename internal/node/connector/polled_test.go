package connector

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"strings"
	"testing"

	"larchfield.example/unidose/internal/core/wire/batch"
	"larchfield.example/unidose/internal/node/loop"
	"larchfield.example/unidose/internal/setup/config"
)

// trickle gives its text in pieces of any size, with nothing to read between them.
type trickle struct {
	text   []byte
	random *rand.Rand
}

func (t *trickle) Read(p []byte) (int, error) {
	if len(t.text) == 0 {
		return 0, io.EOF
	}
	if t.random.IntN(2) == 0 {
		return 0, loop.ErrDrained
	}
	n := copy(p[:min(len(p), 1<<t.random.IntN(18))], t.text)
	t.text = t.text[n:]
	return n, nil
}

func TestLinesAreTheSameHoweverTheirReadsAreCutAndWhoeverElseReads(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var readers [3]lineReader
	var want, got [3][]byte
	for i := range readers {
		for line := range 200 {
			want[i] = fmt.Appendln(want[i], strings.Repeat(fmt.Sprint(i, line), random.IntN(1<<random.IntN(16))))
		}
		readers[i].from = &trickle{want[i], random}
	}
	for ended := 0; ended < len(readers); {
		ended = 0
		for i := range readers {
			line, err := readers[i].next()
			if got[i] = append(got[i], line...); err == io.EOF {
				ended++
			} else if err == nil && bytes.IndexByte(line, '\n') != len(line)-1 {
				t.Fatalf("it gave %.40q as a line", line)
			}
		}
	}
	for i := range readers {
		if !bytes.Equal(got[i], want[i]) {
			t.Errorf("reader %d gave other lines than it was sent", i)
		}
	}
}

func FuzzAPlainReplyIsReadAsAnyOther(f *testing.F) {
	for _, body := range []string{
		`{}`, `{"a":[1,{"b":"}"}]}`, `{} `, `{},"reply":{}`, `{},"void":true,"x":{}`, `{}}`, `{"a":"\ud800"}`, "{\"a\":\"\xff\"}",
		strings.Repeat(`{"a":`, 31) + "{}" + strings.Repeat("}", 31),
	} {
		for _, call := range []string{"a:1:h:o:cabinet:1", `a\u003a`, `a\`, ""} {
			f.Add(call, body)
		}
	}
	f.Fuzz(func(t *testing.T, id, text string) {
		line := []byte(`{"call":"` + id + `","reply":` + text + "}\n")
		if call, body, plain := cutPlainReply(line); plain {
			if reply, err := DecodeLine(line); err != nil || reply.Call != string(call) || !bytes.Equal(reply.Body, body) {
				t.Errorf("it was cut into %q and %q, and decoded as %v, %v", call, body, reply, err)
			}
		}
	})
}

func TestAPolledConnectionWritesABatchThatOverfillsItsSocketOnceAndInOrder(t *testing.T) {
	const calls = 2000
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	connection, err := (&Connector{System: &config.System{Address: listener.Addr().String()}}).Dial(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	on, answered := loop.New(func() {}, func() (bool, error) { return false, nil }), make(chan string, calls+1)
	go on.Run(t.Context())
	on.Call(func() {
		connection.(Pollable).Poll(on.Group(), func() {
			reply, err := connection.Receive()
			for ; err == nil; reply, err = connection.Receive() {
				answered <- strings.Clone(reply.Call)
			}
			if err != loop.ErrDrained {
				connection.Close()
				close(answered)
			}
		})
		for i := range calls {
			connection.Send([]*batch.Vote{{Call: fmt.Sprint(i), Request: bytes.Repeat([]byte("1"), 8<<10)}})
		}
	})
	system, _ := listener.Accept()
	lines := bufio.NewScanner(system)
	for i := 0; i < calls && lines.Scan(); i++ {
		call, _, _ := strings.Cut(lines.Text(), ",")
		fmt.Fprintln(system, call+`,"reply":{}}`)
	}
	system.Close()
	count := 0
	for call := range answered {
		if call != fmt.Sprint(count) {
			t.Fatalf("answer %d is to call %s", count, call)
		}
		count++
	}
	if count != calls {
		t.Errorf("%d calls of %d were answered", count, calls)
	}
}
