package once_test

import (
	"net/http"
	"strings"
	"testing"

	"larchfield.example/unidose/once"
)

func TestAReadOnlyCallInDoubtNeedsNobodyOnlyWhileItsTaskCanFail(t *testing.T) {
	count := once.NewCall[sale, shelved]("shelf.count", once.ReadOnly)
	for _, acted := range []bool{false, true} {
		app := shop
		app.Calls = []once.AnyCall{take, count}
		app.Run = func(t *once.Task, s sale) error {
			if acted {
				if _, err := take.Do(t, s); err != nil {
					return err
				}
			}
			_, err := count.Do(t, s)
			return err
		}
		c := openCounterOf(t, app)
		c.ask("PUT /v1/stores/t/sales/1", hat, http.StatusAccepted)
		if acted {
			c.reply("1", take, `{"left":4}`)
		}
		c.reply("1", count, `{"error":"busy"}`)
		if listed := c.ask("GET /v1/doubts", "", http.StatusOK, "shelf.count"); strings.Contains(listed, `"needs_nobody":true`) == acted {
			t.Errorf("the task has acted (%v), and the list is %s", acted, listed)
		}
	}
}
