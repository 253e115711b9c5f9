package bench

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestTheAuditOfBothLivesFindsADoubledDoseAndAForgottenOne(t *testing.T) {
	line := func(id string, total int) string {
		return fmt.Sprintf(`{"call":"c","request":{"hospital":"h","order_id":%q,"patient":"p","drug":"d","quantity":2,"daily_total":%d},"reply":{"released":true}}`+"\n", id, total)
	}
	for second, want := range map[string]string{line("o2", 4): "<nil>", line("o1", 4): "second time", line("o2", 2): "daily total"} {
		log := filepath.Join(t.TempDir(), "cabinet.jsonl")
		if err := os.WriteFile(log, []byte(line("o1", 2)+second), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := releasesIn(log); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%s gave %v", second, err)
		}
	}
}
