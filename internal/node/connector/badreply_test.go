package connector

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/node/zcall"
	"larchfield.example/unidose/once/er7"
)

const (
	cabinetCall = "a:1:h1:o1:cabinet:1"
	released    = `{"released":true,"remaining":96}`
)

func wantProof(t *testing.T, name string, err error, want string) {
	t.Helper()
	application := &app.Definition{Recovery: app.Recovery{ReplyFields: map[string][]string{"cabinet": {"released", "remaining"}}}}
	bad, isBad := errors.AsType[*BadReply](err)
	if !isBad {
		t.Fatalf("%s: the error is %v", name, err)
	}
	if got := string(bad.Reports(application)[0].Abridged); got != want {
		t.Errorf("%s: it kept %.100q, want %q", name, got, want)
	}
}

func drawers(format string) string {
	var all strings.Builder
	for i := range 5000 {
		fmt.Fprintf(&all, format, i)
	}
	return all.String()
}

func TestABadReplyThatWasPerformedIsReportedWithTheFieldsThatItsCallDeclares(t *testing.T) {
	for name, test := range map[string]struct{ extra, want string }{
		"a long member":      {`"note":"` + tooLong + `",`, released},
		"many short members": {drawers(`"drawer_%d":"closed",`), released},
		"a Latin-1 byte":     {"\"note\":\"Apoth\xe8que\",", released},
		"a deep member":      {`"note":` + strings.Repeat("[", 99) + strings.Repeat("]", 99) + `,`, released},
		"a doubled member":   {`"note":"` + tooLong + `","released":false,`, ""},
	} {
		line := []byte(`{"call":"` + cabinetCall + `","reply":{` + test.extra + released[1:] + `}`)
		_, err := DecodeLine(line)
		wantProof(t, name, err, test.want)
		_, err = envelope{}.reply(callVote(cabinetCall), &http.Response{StatusCode: 200}, line)
		wantProof(t, name+" over HTTP", err, test.want)
		_, err = envelope{}.reply(callVote("a:2:h1:o2:cabinet:1"), &http.Response{StatusCode: 200}, line)
		wantProof(t, name+" in another call's response", err, "")
	}
}

func TestABadACKThatWasPerformedIsReportedWithTheFieldsThatItsCallDeclares(t *testing.T) {
	for name, test := range map[string]struct{ extra, want string }{
		"many short observations": {drawers("\rOBX|3|ST|drawer_%d||closed"), released},
		"a Latin-1 byte":          {"\rOBX|3|ST|note||Apoth\xe8que", released},
		"an unknown type":         {"\rOBX|3|TS|at||20270104", released},
		"a doubled observation":   {"\rOBX|3|ID|released||N", `{"released":true,"remaining":96,"released":false}`},
		"a doubled one, garbled":  {"\rOBX|3|ID|released||maybe", ""},
	} {
		ack, err := er7.Parse([]byte("MSH|^~\\&|\rMSA|AA|control\rZCL|" + cabinetCall + "|PERFORMED\rOBX|1|ID|released||Y\rOBX|2|NM|remaining||96" + test.extra))
		must(t, err)
		_, err = (&hl7{unanswered: map[string]zcall.Question{"control": {Call: cabinetCall}}}).match(ack)
		wantProof(t, name, err, test.want)
		_, err = (&hl7{}).match(ack)
		wantProof(t, name+" in a second ACK", err, test.want)
	}
}

func TestAGarbledLineNamesACallOfAnyKind(t *testing.T) {
	for _, call := range []string{cabinetCall, "a:1:h1:o1~o:cabinet:1", "a:1:h1:o1:cabinet:v1:1"} {
		_, err := DecodeLine([]byte(`{"call":"` + call + `","reply":{"relea`))
		if bad, isBad := errors.AsType[*BadReply](err); !isBad || strings.Join(bad.Calls, " ") != call {
			t.Errorf("a line about %s gave %#v", call, err)
		}
	}
}
