package server

import (
	"bytes"
	"crypto/tls"
	"io"
	"runtime"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"larchfield.example/unidose/internal/node/gate"
)

// timeRequests sends that many HTTP/2 requests with a header of that name, each when the last has been answered.
func timeRequests(t *testing.T, d *door, count int, header string) time.Duration {
	ours := d.connect()
	conn := tls.Client(ours, &tls.Config{InsecureSkipVerify: true, NextProtos: []string{http2.NextProtoTLS}})
	defer ours.Close()
	_, _ = io.WriteString(conn, http2.ClientPreface) // The first read meets any error too.
	framer := http2.NewFramer(conn, conn)
	_, _ = framer.WriteSettings(), framer.WriteWindowUpdate(0, 1<<30)

	var block bytes.Buffer
	encoder, id := hpack.NewEncoder(&block), uint32(1)
	ask := func(header string) {
		block.Reset()
		for _, field := range [][2]string{{":method", "PUT"}, {":scheme", "https"}, {":authority", "a1"}, {":path", "/"}, {header, "x"}} {
			_ = encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]})
		}
		_ = framer.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: block.Bytes(), EndHeaders: true, EndStream: true})
		for answered := false; !answered; {
			frame, err := framer.ReadFrame()
			if err != nil {
				t.Fatal(err)
			}
			answered = frame.Header().StreamID == id && frame.Header().Flags.Has(http2.FlagDataEndStream)
		}
		id += 2
	}
	ask("authorization")
	began := time.Now()
	for range count {
		ask(header)
	}
	return time.Since(began)
}

func TestRequestsThatTheHTTP2LibraryRefusesByItselfAreChargedAndOthersAreNot(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // for a small allowance
	allowance := int(gate.WastePerSecond() / gate.RequestCost)
	withDoor(t, echo, func(t *testing.T, d *door) {
		if took := timeRequests(t, d, 2*allowance, "x-note"); took != 0 {
			t.Errorf("good requests waited %v", took)
		}
		if took := timeRequests(t, d, 2*allowance, "connection"); took < time.Second*9/10 {
			t.Errorf("two seconds' allowance of malformed requests took only %v", took)
		}
	})
}
