package server

import (
	"bytes"
	"crypto/tls"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"larchfield.example/unidose/internal/node/gate"
)

var aLongFile = make([]byte, 80<<10)

func serveFileOrAdmit(w http.ResponseWriter, r *http.Request) {
	if r.Header.Get("Authorization") == "" {
		_, _ = w.Write(aLongFile)
	} else {
		gate.From(r.Context()).Admit("ehr")
	}
}

// dial returns a connection that is closed after 30 s.
func (d *door) dial(protocol string) *tls.Conn {
	ours := d.connect()
	time.AfterFunc(30*time.Second, func() { ours.Close() })
	return tls.Client(ours, &tls.Config{InsecureSkipVerify: true, NextProtos: []string{protocol}})
}

func TestAStrangerWhoseAnswersWaitForItsWindowIsAnswered(t *testing.T) {
	withDoor(t, serveFileOrAdmit, func(t *testing.T, d *door) {
		const requests = 100
		conn := d.dial(http2.NextProtoTLS)
		_, _ = io.WriteString(conn, http2.ClientPreface) // The first read meets any error too.
		framer := http2.NewFramer(conn, conn)
		_ = framer.WriteSettings()
		var block bytes.Buffer
		for _, field := range [][2]string{{":method", "GET"}, {":scheme", "https"}, {":authority", "a1"}, {":path", "/"}} {
			_ = hpack.NewEncoder(&block).WriteField(hpack.HeaderField{Name: field[0], Value: field[1]})
		}
		for i := range uint32(requests) {
			_ = framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 2*i + 1, BlockFragment: block.Bytes(), EndHeaders: true, EndStream: true})
		}
		for answered := 0; answered < requests; {
			frame, err := framer.ReadFrame()
			if err != nil {
				t.Errorf("after %d answers: %v", answered, err)
				return
			}
			if data, isData := frame.(*http2.DataFrame); isData {
				_, _ = framer.WriteWindowUpdate(0, data.Length), framer.WriteWindowUpdate(data.StreamID, data.Length)
				if data.StreamEnded() {
					answered++
				}
			}
		}
	})
}

func TestALongFirstRequestDoesNotQueueBehindStrangers(t *testing.T) {
	withDoor(t, serveFileOrAdmit, func(t *testing.T, d *door) {
		for range 50 {
			conn := d.dial("http/1.1")
			_, _ = io.WriteString(conn, strings.Repeat("GET / HTTP/1.1\r\nHost: a1\r\n\r\n", 5))
			go io.Copy(io.Discard, conn)
		}
		time.Sleep(time.Second)
		conn, began := d.dial("http/1.1"), time.Now()
		_, _ = io.WriteString(conn, "PUT / HTTP/1.1\r\nHost: a1\r\nAuthorization: "+strings.Repeat("x", 16<<10)+"\r\n\r\n")
		if _, err := conn.Read(make([]byte, 1)); err != nil || time.Since(began) > 0 {
			t.Errorf("it waited %v: %v", time.Since(began), err)
		}
	})
}
