package connector

import (
	"bufio"
	"log/slog"
	"net"
	"strconv"

	"github.com/segmentio/encoding/json"

	"unidose/internal/spool"
	"unidose/internal/wire"
)

// lines is the contract's protocol: one JSON object a line, over TCP.
type lines struct {
	*spool.Spool
	reader *bufio.Reader
}

func newLines(socket net.Conn) *lines {
	return &lines{spool.New(socket), bufio.NewReaderSize(socket, maxReplyBytes)}
}

func (l *lines) Send(votes []*wire.Vote) {
	l.Add(func(buffer []byte) []byte {
		for _, vote := range votes {
			buffer = appendLine(buffer, vote)
		}
		return buffer
	})
}

func appendLine(buffer []byte, vote *wire.Vote) []byte {
	if len(vote.Request) == 0 {
		buffer = strconv.AppendQuote(append(buffer, `{"settle":`...), vote.Call)
	} else {
		buffer = strconv.AppendQuote(append(buffer, `{"call":`...), vote.Call)
		buffer = append(append(buffer, `,"request":`...), vote.Request...)
	}
	return append(buffer, "}\n"...)
}

func (l *lines) Receive() (*wire.Reply, error) {
	for {
		line, err := l.reader.ReadSlice('\n')
		if err != nil {
			return nil, err
		}
		if reply := decodeLine(line); reply != nil {
			return reply, nil
		}
		// Its call will time out. Hanging up would put all the others in doubt too.
		slog.Warn("ignored a line that is neither a reply nor a void", "bytes", len(line))
	}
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
