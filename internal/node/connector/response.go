package connector

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"errors"
	"io"
	"net/http"
	"strings"
)

// awaitResponse passes over line ends, which some servers send beyond a body's length.
func awaitResponse(responses *bufio.Reader) error {
	for {
		if next, err := responses.Peek(1); err != nil || next[0] != '\r' && next[0] != '\n' {
			return err
		}
		_, _ = responses.Discard(1) // The byte is in the buffer.
	}
}

func readResponse(responses *bufio.Reader) (response *http.Response, body []byte, err error) {
	for err == nil && (response == nil || response.StatusCode < http.StatusOK) {
		if err = awaitResponse(responses); err == nil {
			response, err = http.ReadResponse(responses, nil)
		}
	}
	if err == nil {
		body, err = io.ReadAll(response.Body)
	}
	if err == nil && strings.EqualFold(response.Header.Get("Content-Encoding"), "gzip") {
		body = gunzip(body)
	}
	return response, body, err
}

// gunzip is for a gateway that compresses whatever it is asked. A body that is damaged or too long stays as it is, and makes no reply.
func gunzip(body []byte) []byte {
	reader, err := gzip.NewReader(bytes.NewReader(body))
	if err != nil {
		return body
	}
	plain, err := io.ReadAll(http.MaxBytesReader(nil, reader, maxMessageBytes))
	if err != nil {
		return body
	}
	return plain
}

// readAnswer reads on after each response to an earlier call, which came twice or late. The first
// other one is this call's, however bad it is: a socket has one call out. It returns that one, or nil if none came whole.
func (p *pool) readAnswer(socket *idleSocket, call *exchange) *http.Response {
	vote := call.vote
	response, body, err := p.readPastEarlier(socket, vote.Call, call.request)
	switch {
	case socket.limited.N <= 0:
		p.deliver(received{err: &BadReply{Calls: []string{vote.Call}, Endless: true, Why: errEndless}})
		return nil
	case err != nil:
		p.deliver(received{err: noReply(vote, errors.New("no whole HTTP response came"), 0)})
		return nil
	}
	if p.Witness != nil {
		p.Witness(vote, response, body)
	}
	reply, err := p.dialect().reply(vote, response, body)
	if err != nil && p.API != nil && !vote.Lookup { // A lookup may rightly tell of an earlier attempt.
		if proof := p.API.proofIn(response, body); proof != nil {
			p.deliver(received{reply: proof})
		}
	}
	if err == nil && !p.noteAnswer(socket, call, reply) {
		reply, err = nil, noReply(vote, errUnshown, 0)
	}
	p.noteAccess(response.StatusCode, err == nil)
	if vote.FollowsUp() && err != nil {
		p.pauses.add(vote.Call, retryAfter(response))
	}
	socket.history.note(vote, response, body, err == nil)
	if err == nil && len(reply.Body) == 0 {
		return p.deliverVoid(socket, vote, reply, response)
	}
	p.deliver(received{reply, err})
	return response
}

// readPastEarlier returns the first response that is to no earlier call than the one that is out. It delivers the late replies on its way.
func (p *pool) readPastEarlier(socket *idleSocket, out string, request *http.Request) (*http.Response, []byte, error) {
	for {
		response, body, err := readResponse(socket.responses)
		if err != nil {
			return nil, nil, err
		}
		response.Request = request
		late, earlier := socket.history.isEarlier(out, response, body)
		if !earlier {
			return response, body, nil
		}
		if late != nil {
			p.deliver(received{reply: late})
		}
	}
}
