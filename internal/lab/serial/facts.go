package serial

import (
	"encoding/json"
	"errors"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/outside"
)

// A fact's calls have places of their own, so they may come anywhere in a system's log and change the replies that follow.
// The other calls are therefore judged without them: by the replies that the log would have had if no fact had called.

// repliesWithoutFacts has those that follow a fact's call, by the id of the call. A fact's own is the model's at its place in the log.
func (c *checker) repliesWithoutFacts() map[string]json.RawMessage {
	replies := map[string]json.RawMessage{}
	for _, system := range c.App.Systems() {
		whole, without, anyFact := c.Model(system), c.Model(system), false
		for _, action := range c.Actions[system] {
			if !wasPerformed(action) {
				continue
			}
			isOfFact := callid.IsOfFact(action.Call)
			anyFact = anyFact || isOfFact
			inLog, _ := ask(whole, action.Request) // It was understood when it was performed.
			if isOfFact {
				replies[action.Call] = inLog
				continue
			}
			// A logged reply that the model does not give even in the log's own order stays, and so is reported.
			if reply, _ := ask(without, action.Request); anyFact && sameReply(inLog, action.Reply) {
				replies[action.Call] = reply
			}
		}
	}
	return replies
}

// replyTo returns the reply that the serial run gives a logged call, and the one that this must equal.
func (s *serialRun) replyTo(logged outside.Action) (serial, actual []byte, err error) {
	if callid.IsOfFact(logged.Call) {
		return s.withoutFacts[logged.Call], logged.Reply, nil
	}
	if actual = s.withoutFacts[logged.Call]; actual == nil {
		actual = logged.Reply
	}
	serial, err = ask(s.models[callid.System(callid.Name(logged.Call))], logged.Request)
	return serial, actual, err
}

// decodeReplies leaves out a random ref, which a model does not give.
func decodeReplies(modelled, logged []byte) (serial, actual members, err error) {
	err = errors.Join(json.Unmarshal(modelled, &serial), json.Unmarshal(logged, &actual))
	if serial["ref"] == nil {
		delete(actual, "ref")
	}
	return serial, actual, err
}

func sameReply(modelled, logged []byte) bool {
	serial, actual, err := decodeReplies(modelled, logged)
	return err == nil && sameMembers(serial, actual)
}
