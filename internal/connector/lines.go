package connector

import (
	"bufio"
	"cmp"
	"context"
	"io"
	"log/slog"
	"net"
	"strconv"
	"time"

	"github.com/segmentio/encoding/json"

	"unidose/internal/spool"
	"unidose/internal/wire"
)

const (
	dialTimeout = 2 * time.Second
	// maxReplyBytes bounds what one reply adds to the log and to its record.
	maxReplyBytes = 64 << 10
)

// lines is the contract's protocol: one JSON object a line, over TCP.
type lines struct {
	*spool.Spool
	scanner *bufio.Scanner
}

// DialLines connects to a system that speaks the contract's protocol.
func DialLines(ctx context.Context, address string) (Connection, error) {
	dialer := net.Dialer{Timeout: dialTimeout}
	conn, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	scanner := bufio.NewScanner(conn)
	scanner.Buffer(make([]byte, maxReplyBytes), maxReplyBytes)
	return &lines{spool.New(conn), scanner}, nil
}

func (l *lines) Send(votes []*wire.Vote) {
	l.Add(func(buffer []byte) []byte {
		for _, vote := range votes {
			if len(vote.Request) == 0 {
				buffer = strconv.AppendQuote(append(buffer, `{"settle":`...), vote.Call)
			} else {
				buffer = strconv.AppendQuote(append(buffer, `{"call":`...), vote.Call)
				buffer = append(append(buffer, `,"request":`...), vote.Request...)
			}
			buffer = append(buffer, "}\n"...)
		}
		return buffer
	})
}

func (l *lines) Receive() (*wire.Reply, error) {
	for l.scanner.Scan() {
		if reply := decodeLine(l.scanner.Bytes()); reply != nil {
			return reply, nil
		}
		// Its call will time out. Hanging up would put all the others in doubt too.
		slog.Warn("ignored a line that is neither a reply nor a void", "bytes", len(l.scanner.Bytes()))
	}
	return nil, cmp.Or(l.scanner.Err(), io.EOF)
}

// decodeLine returns nil unless the line is plainly one thing or the other.
func decodeLine(text []byte) *wire.Reply {
	var line struct {
		Call  string          `json:"call"`
		Reply json.RawMessage `json:"reply"`
		Void  bool            `json:"void"`
	}
	if json.Unmarshal(text, &line) != nil || line.Call == "" {
		return nil
	}
	switch hasReply := len(line.Reply) > 0 && string(line.Reply) != "null"; {
	case line.Void && !hasReply:
		return &wire.Reply{Call: line.Call}
	case !line.Void && hasReply && line.Reply[0] == '{':
		return &wire.Reply{Call: line.Call, Body: line.Reply}
	}
	return nil
}
