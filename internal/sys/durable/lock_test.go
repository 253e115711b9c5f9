package durable

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestALockEndsThoughAForkedChildSharesIt(t *testing.T) {
	dir := t.TempDir()
	first, err := Lock(dir)
	if err != nil {
		t.Fatal(err)
	}
	inherited, err := unix.Dup(int(first.(lock).folder.Fd()))
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Close(inherited)
	if _, err := Lock(dir); err == nil {
		t.Error("the folder was locked twice")
	}
	first.Close()
	second, err := Lock(dir)
	if err != nil {
		t.Fatal(err)
	}
	second.Close()
}
