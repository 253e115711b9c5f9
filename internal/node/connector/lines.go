package connector

import (
	"bufio"
	"bytes"
	"errors"
	"net"
	"regexp"
	"strconv"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/core/wire/batch"
	"larchfield.example/unidose/internal/sys/spool"
	"larchfield.example/unidose/once/strictjson"
)

// lines is the contract's protocol: one JSON object a line, over TCP.
type lines struct {
	*spool.Spool
	reader *bufio.Reader
	// skipping says that the reader is in the middle of a line that is too long to keep.
	skipping bool
}

func newLines(socket net.Conn) *lines {
	return &lines{Spool: spool.New(socket), reader: bufio.NewReaderSize(socket, wire.MaxReplyBytes)}
}

func (l *lines) Send(votes []*batch.Vote) {
	l.Add(func(buffer []byte) []byte {
		for _, vote := range votes {
			buffer = appendLine(buffer, vote)
		}
		return buffer
	})
}

// Retire does nothing, since the replies come on the one socket.
func (l *lines) Retire() {}

func appendLine(buffer []byte, vote *batch.Vote) []byte {
	if len(vote.Request) == 0 {
		buffer = strconv.AppendQuote(append(buffer, `{"settle":`...), vote.Call)
	} else {
		buffer = strconv.AppendQuote(append(buffer, `{"call":`...), vote.Call)
		buffer = append(append(buffer, `,"request":`...), vote.Request...)
		// A request that encodes itself may have line ends, which in JSON are only space.
		for i := len(buffer) - len(vote.Request); i < len(buffer); i++ {
			if buffer[i] == '\n' || buffer[i] == '\r' {
				buffer[i] = ' '
			}
		}
	}
	return append(buffer, "}\n"...)
}

func (l *lines) Receive() (*wire.Reply, error) {
	if l.skipping {
		return nil, l.skip()
	}
	line, err := l.reader.ReadSlice('\n')
	for err == nil && len(bytes.TrimSpace(line)) == 0 { // Some systems send blank lines to keep a connection alive.
		line, err = l.reader.ReadSlice('\n')
	}
	if errors.Is(err, bufio.ErrBufferFull) {
		line = bytes.Clone(line)
		for errors.Is(err, bufio.ErrBufferFull) && len(line) < maxMessageBytes {
			var more []byte
			more, err = l.reader.ReadSlice('\n')
			line = append(line, more...)
		}
	}
	if l.skipping = errors.Is(err, bufio.ErrBufferFull); l.skipping {
		// Its end may never come, so its call is reported now.
		return nil, &BadReply{Calls: callsNamedIn(line), Endless: true, Why: errEndless}
	}
	if err != nil {
		return nil, err
	}
	return DecodeLine(line)
}

// skip reads to the end of a line that is too long to keep. If the line named no call
// at its start, it may well do so at its end.
func (l *lines) skip() error {
	var tail []byte
	for skipped := 0; skipped < maxSkippedBytes; {
		more, err := l.reader.ReadSlice('\n')
		skipped += len(more)
		tail = append(append(tail[:0], tail[max(0, len(tail)-maxCallBytes):]...), more...)
		if err == nil {
			l.skipping = false
			return &BadReply{Calls: callsNamedIn(tail), Endless: true, Why: errEndless}
		}
		if !errors.Is(err, bufio.ErrBufferFull) {
			return err
		}
	}
	return errEndless
}

// DecodeLine returns a *BadReply unless the line is plainly a reply or plainly a void.
func DecodeLine(line []byte) (*wire.Reply, error) {
	garbled := func(why error) error { return &BadReply{Calls: callsNamedIn(line), Why: why} }
	var members [3][]byte
	if err := strictjson.Members(line, []string{"call", "reply", "void"}, members[:]); err != nil {
		return nil, garbled(err)
	}
	call, _ := strictjson.Text(members[0])
	body, void := members[1], string(members[2])
	isReply := bytes.HasPrefix(body, []byte("{")) && (void == "" || void == "false" || void == "null")
	isVoid := void == "true" && (body == nil || string(body) == "null")
	if len(call) == 0 || !isReply && !isVoid {
		return nil, garbled(errNeither)
	}
	switch err := strictjson.Check(line); {
	case isVoid && err == nil:
		return &wire.Reply{Call: string(call)}, nil
	case isVoid:
		return nil, garbled(err)
	case err != nil:
		return nil, &BadReply{Calls: []string{string(call)}, Performed: true, Body: bytes.Clone(body), Why: err}
	}
	return newReply(string(call), bytes.Clone(body))
}

// maxCallBytes is more than the longest member that names a call.
const maxCallBytes = 512

var callMember = regexp.MustCompile(`"(?i:call)"\s*:\s*"([\w.:-]{1,300})"`)

// callsNamedIn finds the calls that text which can't be parsed seems to be about. There
// are two if one line was cut short and the next ran into it. A wrong find only puts a
// call in doubt until its true reply comes.
func callsNamedIn(text []byte) (calls []string) {
	const most = 8
	for _, match := range callMember.FindAllSubmatch(text, most) {
		calls = append(calls, string(match[1]))
	}
	return calls
}
