package operator

import (
	"strings"
	"testing"

	"larchfield.example/unidose/internal/core/outside"
	"larchfield.example/unidose/internal/ops/actionlog"
)

func TestALoggedReplyIsAbridgedOnlyIfItMustBeAndNeverGuessedAt(t *testing.T) {
	const call = "a:1:h1:o1:cabinet:1"
	const plain = `"released":true,"remaining":9`
	long, deep := `"`+strings.Repeat("x", 3<<20)+`"`, strings.Repeat("[", 1<<20)+strings.Repeat("]", 1<<20)
	const abridged = `{"logged_ref":"r","ref":"manual:` + call + `",` + plain + `}`
	for logged, want := range map[string]string{
		`{"ref":"r",` + plain + `,"note":"short"}`:                       `{"ref":"r",` + plain + `,"note":"short"}`,
		`{"ref":"r",` + plain + `,"note":` + long + `}`:                  abridged,
		`{` + plain + `,"note":` + long + `}`:                            `{` + plain + `}`,
		`{"ref":"r",` + plain + `,"note":` + deep + `}`:                  abridged,
		`{"ref":"r",` + plain + `,"note":"` + "\xff" + `"}`:              abridged,
		`{"ref":` + long + `,` + plain + `}`:                             `{"ref":"manual:` + call + `",` + plain + `}`,
		`{"ref":"r",` + plain + `,"note":` + long + `,"Released":false}`: "",
		`{"ref":"r","released":"yes"}`:                                   "",
	} {
		line := `{"reply":` + logged + `,"call":"` + call + `"}` + "\n"
		log, err := Reconciliation{App: Pharmacy, System: "cabinet", Log: strings.NewReader(line)}.readLog(map[string]bool{call: true}, func(*outside.Action) {})
		if err != nil {
			t.Fatalf("%.80q: %v", logged, err)
		}
		if got := actionlog.UsableReply(Pharmacy, call, log.wanted[call].Replies[0]); string(got) != want {
			t.Errorf("%.80q gave %.80q, want %q", logged, got, want)
		}
	}
}
