package chaos

import (
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"
)

var toSystem = route{"shim", "system"}

func connect(t *testing.T) (n *network, shim, system net.Conn) {
	n = newNetwork()
	t.Cleanup(n.close)
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	shim = must(net.Dial("tcp", must(n.proxy(toSystem, listener.Addr().String(), nextLine))))
	system = must(listener.Accept())
	t.Cleanup(func() { shim.Close(); system.Close() })
	return n, shim, system
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestACutRouteIsSilentAndThenDeliversADeadSendersBytes(t *testing.T) {
	n, shim, system := connect(t)
	heal := n.cut([]route{toSystem})
	must(io.WriteString(shim, "call\n"))
	must(io.WriteString(system, "the way back is open\n"))
	must(shim.Read(make([]byte, 100)))
	shim.Close()

	_ = system.SetReadDeadline(time.Now().Add(100 * time.Millisecond))
	if length, err := system.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("across the cut came %d bytes and %v", length, err)
	}
	heal()
	_ = system.SetReadDeadline(time.Time{})
	if got := string(must(io.ReadAll(system))); got != "call\n" {
		t.Errorf("after the healing came %q", got)
	}
}

func TestRepliesAreLostWhole(t *testing.T) {
	n, shim, system := connect(t)
	lines := 0
	n.loseReplies("system", func() bool { lines++; return lines == 2 })
	must(io.WriteString(system, "one\ntwo\nthree\n"))
	system.Close()
	if got := string(must(io.ReadAll(shim))); got != "one\nthree\n" {
		t.Errorf("got %q", got)
	}
}
