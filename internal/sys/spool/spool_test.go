package spool

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"testing"
)

func add(s *Spool, bytes []byte) {
	s.Add(func(buffer []byte) []byte { return append(buffer, bytes...) })
}

// A pipe has no buffer, so until the test reads, any write would wait.
func TestAddNeverWaitsAndAllArrivesInOrder(t *testing.T) {
	near, far := net.Pipe()
	s := New(near)
	defer s.Close()
	var want []byte
	for i := range 10_000 {
		line := fmt.Appendln(nil, i)
		add(s, line)
		want = append(want, line...)
	}
	got := make([]byte, len(want))
	if _, err := io.ReadFull(far, got); err != nil || !bytes.Equal(got, want) {
		t.Errorf("what arrived differs from what was added (%v)", err)
	}
}

func TestAReaderThatFallsTooFarBehindGetsAPrefixAndIsCutOff(t *testing.T) {
	near, far := net.Pipe()
	s := New(near)
	add(s, []byte("first"))
	if _, err := far.Read(make([]byte, 1)); err != nil {
		t.Fatal(err)
	}
	add(s, make([]byte, maxBytes+1))
	add(s, []byte("after the gap"))
	if got, _ := io.ReadAll(far); !bytes.HasPrefix([]byte("irst"), got) {
		t.Errorf("%d more bytes arrived", len(got))
	}
}
