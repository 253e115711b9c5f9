package connector

import (
	"bytes"
	"net"
	"regexp"
	"sync"

	"github.com/segmentio/encoding/json"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/core/wire/batch"
	"larchfield.example/unidose/internal/node/loop"
	"larchfield.example/unidose/internal/sys/spool"
	"larchfield.example/unidose/once/strictjson"
)

// lines is the contract's protocol: one JSON object a line, over TCP.
type lines struct {
	socket net.Conn
	reader lineReader
	// spool writes until it is polled, which it never is after a write.
	spool  func() *spool.Spool
	polled *loop.Socket
}

func newLines(socket net.Conn) *lines {
	return &lines{socket: socket, reader: lineReader{from: socket}, spool: sync.OnceValue(func() *spool.Spool { return spool.New(socket) })}
}

func (l *lines) Poll(group *loop.Group, read func()) (_ *loop.Socket, err error) {
	bare := beneathTLS(l.socket).(*socket)
	l.polled, err = group.Adopt(bare.TCPConn, read)
	bare.adopted = l.polled
	return l.polled, err
}

func (l *lines) Send(votes []*batch.Vote) {
	appendLines := func(buffer []byte) []byte {
		for _, vote := range votes {
			buffer = appendLine(buffer, vote)
		}
		return buffer
	}
	if l.polled == nil {
		l.spool().Add(appendLines)
		return
	}
	buffer := buffers.Get().(*[bufferBytes]byte)
	defer buffers.Put(buffer)
	if _, err := l.socket.Write(appendLines(buffer[:0])); err != nil {
		l.polled.Fail(err)
	}
}

// Retire does nothing, since the replies come on the one socket.
func (l *lines) Retire() {}

func (l *lines) Close() {
	if l.polled != nil {
		l.socket.Close()
	} else {
		l.spool().Close()
	}
}

func appendLine(buffer []byte, vote *batch.Vote) []byte {
	if len(vote.Request) == 0 {
		return append(appendID(append(buffer, `{"settle":`...), vote.Call), "}\n"...)
	}
	buffer = appendID(append(buffer, `{"call":`...), vote.Call)
	buffer = append(append(buffer, `,"request":`...), vote.Request...)
	// A request that encodes itself may have line ends, which in JSON are only space.
	for _, end := range []byte("\n\r") {
		request := buffer[len(buffer)-len(vote.Request):]
		for at := bytes.IndexByte(request, end); at >= 0; at = bytes.IndexByte(request, end) {
			request[at], request = ' ', request[at+1:]
		}
	}
	return append(buffer, "}\n"...)
}

func appendID(buffer []byte, id string) []byte { return json.AppendEscape(buffer, id, 0) }

func (l *lines) Receive() (*wire.Reply, error) { return l.ReceiveInto(&Replies{}) }

func (l *lines) ReceiveInto(room *Replies) (*wire.Reply, error) {
	line, err := l.reader.next()
	for err == nil && len(bytes.TrimSpace(line)) == 0 { // Some systems send blank lines to keep a connection alive.
		line, err = l.reader.next()
	}
	if err != nil {
		return nil, err
	}
	if call, body, plain := cutPlainReply(line); plain {
		return room.add(call, body), nil
	}
	return DecodeLine(line)
}

// cutPlainReply takes apart a sound reply that is spelled the usual way, as DecodeLine would, but in one pass and with no copy.
func cutPlainReply(line []byte) (call, body []byte, plain bool) {
	// So few brackets can't be nested too deep, even inside the line's own.
	const maxBrackets = 16
	rest, begins := bytes.CutPrefix(line, []byte(`{"call":"`))
	length := 0
	for length < len(rest) && rest[length] > '"' && rest[length] < 0x7f && rest[length] != '\\' {
		length++
	}
	body, goesOn := bytes.CutPrefix(rest[length:], []byte(`","reply":`))
	body, ends := bytes.CutSuffix(body, []byte("}\n"))
	if !begins || !goesOn || !ends || length == 0 {
		return nil, nil, false
	}
	if !bytes.HasPrefix(body, []byte("{")) || !bytes.HasSuffix(body, []byte("}")) || len(body) > wire.MaxReplyBytes {
		return nil, nil, false
	}
	shallow := bytes.Count(body, []byte("{"))+bytes.Count(body, []byte("[")) <= maxBrackets
	return rest[:length], body, shallow && strictjson.Check(body) == nil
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

// callMember takes any text that needs no escape for an id. The shim knows which of those it has sent.
var callMember = regexp.MustCompile(`^"(?i:call)"\s*:\s*"([^"\\[:^graph:]]{1,300})"`)

// callsNamedIn finds the calls that text which can't be parsed seems to be about. There
// are two if one line was cut short and the next ran into it. A wrong find only puts a
// call in doubt until its true reply comes.
func callsNamedIn(text []byte) (calls []string) {
	// The text may be megabytes, which the pattern would take a shim's loop too long to search.
	const most, mostTries, name = 8, 64, `"call"`
	for at, tries := 0, 0; at+len(name) <= len(text) && len(calls) < most && tries < mostTries; at++ {
		if text[at] != '"' || text[at+len(name)-1] != '"' || !bytes.EqualFold(text[at:at+len(name)], []byte(name)) {
			continue
		}
		if match := callMember.FindSubmatch(text[at:min(at+maxCallBytes, len(text))]); match != nil {
			calls = append(calls, string(match[1]))
		}
		tries++
	}
	return calls
}
