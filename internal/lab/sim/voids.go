package sim

import (
	"strings"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/shim"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/core/wire/batch"
)

// noteUnquizzed goes by the cell's own questions, since a shim may ask them with the calls or apart.
func (s *shimNode) noteUnquizzed(message *wire.ToShim) {
	for _, stream := range message.Streams {
		for _, vote := range batch.UnpackVotes(stream.Votes) {
			if len(vote.Request) == 0 && vote.Quizzes == "" && !vote.Challenge {
				s.system.unquizzed[strings.Clone(vote.Call)] = true
			}
		}
	}
}

// noteReportedVoids passes over the other runs, where a quiz that wrongly fails leaves a doubt that nobody helps with.
func (s *shimNode) noteReportedVoids(messages []shim.ToReplica) {
	if !s.w.setup.guessing && !s.w.setup.readdressing {
		return
	}
	for _, out := range messages {
		for _, report := range out.Message.Reports {
			for _, command := range wire.CommandsOf(report.Sections) {
				if reply := command.GetReply(); reply != nil && len(reply.Body) == 0 {
					s.noteVoid(reply)
				}
			}
		}
	}
}

// noteVoid counts one as heard only if it is proven, as all must be but a spare's, and one whose question had no quiz.
func (s *shimNode) noteVoid(void *wire.Reply) {
	switch {
	case void.Proven:
		s.w.hearings[void.Call] = append(s.w.hearings[void.Call], hearing{s, s.incarnation, nil})
	case !void.FailedQuiz && !s.system.unquizzed[void.Call]:
		s.w.fail("the void of %s failed none of its quizzes, and yet is not proven", void.Call)
	case void.FailedQuiz && s.system.spares == 0:
		s.w.fail("%s was never replaced, and failed a quiz about %s", s.system, void.Call)
	}
}

// mayGiveUnprovenVoid goes by what truly happened, so that no cell can excuse itself by marking every void as unproven.
func (w *world) mayGiveUnprovenVoid(call string) bool {
	_, _, name := callid.Parse(call)
	s := w.system(name)
	return s.couldBeAnother() || s.unquizzed[call]
}

func (s *system) couldBeAnother() bool { return s.w.setup.readdressing || s.spares > 0 }
