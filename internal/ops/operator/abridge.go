package operator

import (
	"encoding/json"
	"errors"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/wire"
)

// maxResolvedBytes is the longest reply that fits in a resolution.
const maxResolvedBytes = 60 << 10

// usableReply returns a call's logged reply in a form that can resolve the call, or nil
// if it doesn't say plainly what happened.
func usableReply(a *app.Definition, call string, logged []byte) []byte {
	reply, plain := a.Abridge(call, logged, maxResolvedBytes)
	if !plain || checkReply(a, call, reply) != nil {
		return nil
	}
	return reply
}

func checkReply(a *app.Definition, call string, reply []byte) error {
	index, known := engine.FindCall(a.Rules, callid.Name(call))
	if !known {
		return errors.New("the application makes no such call")
	}
	return a.Rules.CheckReply(index, reply)
}

// asEvidence returns a logged reply in a form that can be shown to the cell. One that says
// nothing plainly still shows that its call was performed.
func asEvidence(a *app.Definition, call string, logged []byte) []byte {
	reply, _ := a.Abridge(call, logged, wire.MaxProofBytes)
	if reply == nil {
		reply, _ = json.Marshal(map[string]string{"ref": wire.ManualRef + call})
	}
	return reply
}
