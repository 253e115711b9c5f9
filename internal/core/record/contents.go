package record

import (
	"strconv"
	"strings"

	"github.com/tidwall/gjson"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/engine/ondisk"
)

// addContents gives the task's attempts what an action log must say of them.
func (r *Record) addContents(attempts []Attempt) {
	for name, call := range ondisk.CallsOf(&r.Task) {
		index, known := engine.FindCall(r.app.Rules, name)
		for i := range attempts {
			attempt := &attempts[i]
			if !known || attempt.Stage == Void || callid.Name(attempt.Call) != name {
				continue
			}
			attempt.Request = r.app.Rules.Sent(index, &r.Task)
			attempt.Reply = membersOf(call.Reply, r.app.Recovery.ReplyFields[name])
		}
	}
}

// membersOf returns an object with only those members, which are all that the rules go by.
func membersOf(object []byte, names []string) string {
	var members []string
	for _, name := range names {
		if value := gjson.GetBytes(object, gjson.Escape(name)); value.Exists() {
			members = append(members, strconv.Quote(name)+":"+value.Raw)
		}
	}
	return "{" + strings.Join(members, ",") + "}"
}
