package actionlog

import (
	"encoding/json"
	"errors"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/wire"
)

// MaxResolvedBytes is the longest reply that fits in a resolution.
const MaxResolvedBytes = 60 << 10

// UsableReply returns a call's logged reply in a form that can resolve the call, or nil
// if it doesn't say plainly what happened.
func UsableReply(a *app.Definition, call string, logged []byte) []byte {
	reply, plain := a.Abridge(call, logged, MaxResolvedBytes)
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

// AsEvidence returns a logged reply in a form that can be shown to the cell. One that says
// nothing plainly still shows that its call was performed.
func AsEvidence(a *app.Definition, call string, logged []byte) []byte {
	reply, _ := a.Abridge(call, logged, wire.MaxProofBytes)
	if reply == nil {
		reply, _ = json.Marshal(map[string]string{"ref": wire.ManualRef + call})
	}
	return reply
}
