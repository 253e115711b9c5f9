package operator

import (
	"strings"
	"testing"

	"larchfield.example/unidose/internal/core/outside"
	"larchfield.example/unidose/internal/ops/actionlog"
)

func TestNoRefIsPutBesideAReplysOwnThatIsInAnotherCase(t *testing.T) {
	const call, reply = "a:1:t:p1:mail:1", `{"Ref":"m-7"}`
	s := ledgerInDoubt(call)
	_, err := Resolve(t.Context(), Post, s, Finding{Call: call, Why: "asked the carrier", Performed: true, Reply: []byte(reply)})
	if err != nil || len(s.settled) != 1 || s.settled[0] != "1"+reply {
		t.Errorf("settled %q, with error %v", s.settled, err)
	}
	long := `{"Ref":"m-7","note":"` + strings.Repeat("x", actionlog.MaxResolvedBytes) + `"}`
	if got := actionlog.UsableReply(Post, call, []byte(long)); string(got) != reply {
		t.Errorf("a long reply in the log became %q", got)
	}
	if got := outside.WithRef([]byte(reply), "r"); string(got) != reply {
		t.Errorf("a stand-in's reply became %s", got)
	}
}
