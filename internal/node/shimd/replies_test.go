package shimd

import (
	"strings"
	"testing"

	"larchfield.example/unidose/internal/core/engine"
)

func TestTheLogNamesAnOverridesCallThatHadABadReply(t *testing.T) {
	id := strings.Repeat("o", 64) + strings.Repeat(engine.OverrideSuffix, engine.MaxOverrides)
	if call := "a:1:h1:" + id + ":cabinet:1"; !callID.MatchString(call) {
		t.Errorf("%s is not taken for a call", call)
	}
}
