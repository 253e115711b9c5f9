package flood

import (
	"bufio"
	"bytes"
	"io"
	"net"
	"net/http"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// Streams keeps many requests open on one HTTP/2 connection.
type Streams struct {
	Count int
	// Token may be empty.
	Path, Token string
	// Stalled takes no answers, by giving the server no room to send them. Otherwise each
	// request is sent again as soon as it has been answered.
	Stalled bool
	// Unfinished makes each request a PUT, whose body never comes. At StreamPath it is a POST of lines.
	Unfinished bool
	// Malformed gives each request a header that HTTP/2 forbids, so that the library answers it by itself.
	Malformed bool
}

// Behave is a Behaviour.
func (s Streams) Behave(conn net.Conn) {
	secured := secure(conn, http2.NextProtoTLS)
	if secured.Handshake() != nil {
		return
	}
	// Each element is a request that is due.
	due := make(chan struct{}, s.Count)
	for range s.Count {
		due <- struct{}{}
	}
	defer close(due)
	go s.send(secured, due)

	framer := http2.NewFramer(nil, bufio.NewReader(secured))
	framer.SetReuseFrames()
	for {
		frame, err := framer.ReadFrame()
		if err != nil {
			return
		}
		if header := frame.Header(); header.StreamID != 0 && header.Flags.Has(http2.FlagDataEndStream) && len(due) < cap(due) {
			due <- struct{}{}
		}
	}
}

// send ignores its errors, since the reader meets them too.
func (s Streams) send(conn io.Writer, due <-chan struct{}) {
	const wide = 1 << 30
	buffered, window := bufio.NewWriter(conn), uint32(wide)
	if s.Stalled {
		window = 0
	}
	framer := http2.NewFramer(buffered, nil)
	_, _ = buffered.WriteString(http2.ClientPreface)
	_ = framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: window})
	_ = framer.WriteSettingsAck()
	_ = framer.WriteWindowUpdate(0, wide)

	var block bytes.Buffer
	encoder, id := hpack.NewEncoder(&block), uint32(1)
	for range due {
		block.Reset()
		for _, field := range s.fields() {
			_ = encoder.WriteField(field)
		}
		_ = framer.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: block.Bytes(), EndHeaders: true, EndStream: !s.Unfinished})
		if id += 2; len(due) == 0 {
			_ = buffered.Flush()
		}
	}
}

func (s Streams) fields() []hpack.HeaderField {
	method := http.MethodGet
	if s.Unfinished {
		method = http.MethodPut
	}
	var more []hpack.HeaderField
	if s.Path == StreamPath {
		method, more = http.MethodPost, []hpack.HeaderField{{Name: "content-type", Value: linesType}}
	}
	if s.Malformed {
		more = append(more, hpack.HeaderField{Name: "connection", Value: "x"})
	}
	return append([]hpack.HeaderField{
		{Name: ":method", Value: method}, {Name: ":scheme", Value: "https"}, {Name: ":authority", Value: "a"},
		{Name: ":path", Value: s.Path}, {Name: "authorization", Value: "Bearer " + s.Token},
	}, more...)
}
