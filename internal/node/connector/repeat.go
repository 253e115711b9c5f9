package connector

import (
	"errors"
	"net/http"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/core/wire/batch"
)

var errNoProof = errors.New("the socket that gave its void gave no answer to its quiz")

// deliverVoid first puts a Repeat's quiz on the void's own socket, unless the server ends that. It returns the socket's
// last response, or nil if it can take no more. See core/shim/drill.go.
func (p *pool) deliverVoid(socket *idleSocket, question *batch.Vote, void *wire.Reply, last *http.Response) *http.Response {
	var err error
	if void.Bare = !question.Repeat; question.Repeat && !last.Close {
		last, void.FailedQuiz, err = p.quiz(socket, &batch.Vote{Call: question.Quizzes})
	}
	if err != nil {
		p.deliver(received{err: noReply(question, errNoProof, 0)})
	} else {
		p.deliver(received{reply: void})
	}
	return last
}

// quiz returns neither a response nor an error if the server has ended the socket without a word.
func (p *pool) quiz(socket *idleSocket, quiz *batch.Vote) (response *http.Response, failed bool, err error) {
	request, err := p.word(p.closed, quiz)
	if err != nil {
		return nil, false, err
	}
	if p.repeated != nil {
		p.repeated()
	}
	socket.limited.N = maxResponseBytes
	if request.Write(socket) != nil || awaitResponse(socket.responses) != nil {
		return nil, false, p.closed.Err()
	}
	response, body, err := p.readPastEarlier(socket, quiz.Call, request)
	if err != nil {
		return nil, false, err
	}
	answer, err := p.dialect().reply(quiz, response, body)
	socket.history.note(quiz, response, body, err == nil)
	return response, err == nil && callid.QuizPassedBy(quiz.Call, answer.Body) != quiz.Call, err
}
