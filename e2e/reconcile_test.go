package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"larchfield.example/unidose/client"
)

func saved(t *testing.T, text string) (path string) {
	path = filepath.Join(t.TempDir(), "saved")
	must(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

// Cell a has answered no call, so only cell b could have shown that the empty log is not whole.
func TestNoCallIsVoidedForAbsenceWhileAnotherCellIsDown(t *testing.T) {
	c := startCell(t, loseCabinetReplies)
	b := c.grow()
	order := newOrder("o", "ann", "d0007", 1)
	c.placeUntilState("a1", order, client.InDoubt)
	list := saved(t, fmt.Sprintf(`[{"call":%q}]`, c.cabinetCall(order)))
	for _, node := range b.Nodes() {
		must(t, b.Kill(node.Name))
	}
	eventually(t, func() error {
		output, err := c.outputOf("reconcile", "--system", "cabinet", "--log", saved(t, ""), "--void-absent", list, "--patience", "2s")
		if strings.Contains(output, "1 never performed") {
			t.Fatalf("it voided the call: %s", output)
		}
		if err == nil || !strings.Contains(output, "1 left in doubt") || !strings.Contains(output, "no call was voided for being absent") {
			return fmt.Errorf("reconcile gave %q (%v)", output, err)
		}
		return nil
	})
}

func TestReconcileSaysHowMuchOfALogItReadHoweverThatWasSaved(t *testing.T) {
	c := startCell(t)
	for _, id := range []string{"o1", "o2", "o3"} {
		c.caller.place("a1", newOrder(id, id, "d0007", 1))
	}
	text, err := os.ReadFile(c.cabinetLog())
	must(t, err)
	whole := string(text)
	type counts struct{ Lines, Matched, Lacking int }
	for log, want := range map[string]counts{
		whole: {3, 3, 0}, strings.ReplaceAll(whole, "\n", "\r"): {3, 3, 0}, "\uFEFF" + strings.ReplaceAll(whole, "\n", "\r\n"): {3, 3, 0},
		"": {0, 0, 3}, whole[strings.Index(whole, "\n"):]: {2, 2, 1}, whole + `{"call":"another caller's","reply":{}}`: {4, 3, 0},
	} {
		output, err := c.outputOf("reconcile", "--system", "cabinet", "--log", saved(t, log), "--json")
		if (err != nil) != (want.Matched == 0) {
			t.Errorf("%q gave %s (%v)", log, output, err)
		}
		var got counts
		must(t, json.NewDecoder(strings.NewReader(output[strings.Index(output, "{"):])).Decode(&got))
		if got != want || strings.Contains(output, "warning: the log lacks") != (want.Lacking > 0) {
			t.Errorf("%q gave %s, want %+v", log, output, want)
		}
	}
}
