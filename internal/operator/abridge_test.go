package operator

import (
	"strings"
	"testing"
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
		found, err := findInLog(strings.NewReader(`{"reply":`+logged+`,"call":"c"}`+"\n"), "cabinet", map[string]bool{"c": true})
		if got := usableReply("cabinet", "c", found["c"].reply); err != nil || string(got) != want {
			t.Errorf("%.80q gave %.80q (%v), want %q", logged, got, err, want)
		}
	}
}
