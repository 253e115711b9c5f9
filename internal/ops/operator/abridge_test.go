package operator

import (
	"strings"
	"testing"

	"larchfield.example/unidose/internal/lab/history"
)

func TestALoggedReplyIsAbridgedOnlyIfItMustBeAndNeverGuessedAt(t *testing.T) {
	const plain = `"released":true,"remaining":9`
	long, deep := `"`+strings.Repeat("x", 3<<20)+`"`, strings.Repeat("[", 1<<20)+strings.Repeat("]", 1<<20)
	const abridged = `{"logged_ref":"r","ref":"manual:c",` + plain + `}`
	for logged, want := range map[string]string{
		`{"ref":"r",` + plain + `,"note":"short"}`:                       `{"ref":"r",` + plain + `,"note":"short"}`,
		`{"ref":"r",` + plain + `,"note":` + long + `}`:                  abridged,
		`{"ref":"r",` + plain + `,"note":` + deep + `}`:                  abridged,
		`{"ref":"r",` + plain + `,"note":"` + "\xff" + `"}`:              abridged,
		`{"ref":` + long + `,` + plain + `}`:                             `{"ref":"manual:c",` + plain + `}`,
		`{"ref":"r",` + plain + `,"note":` + long + `,"Released":false}`: "",
		`{"ref":"r","released":"yes"}`:                                   "",
	} {
		line := `{"reply":` + logged + `,"call":"c"}` + "\n"
		log, err := readLog(strings.NewReader(line), "cabinet", map[string]bool{"c": true}, func(*history.Action) {})
		if err != nil {
			t.Fatalf("%.80q: %v", logged, err)
		}
		if got := usableReply("cabinet", "c", log.wanted["c"].Replies[0]); string(got) != want {
			t.Errorf("%.80q gave %.80q, want %q", logged, got, want)
		}
	}
}
