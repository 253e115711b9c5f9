package main

import (
	"os"
	"strings"
	"testing"
)

// The demonstration starts this very binary as its nodes, with a command's arguments.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && !strings.HasPrefix(os.Args[1], "-") {
		main()
		return
	}
	m.Run()
}

func TestNoCardIsChargedTwiceWhenTheLeaderIsKilled(t *testing.T) {
	if err := demonstrate(t.Output()); err != nil {
		t.Fatal(err)
	}
}
