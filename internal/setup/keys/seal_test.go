package keys

import (
	"testing"
	"time"
)

func TestASealIsGoodOnlyForItsStatementAndWhileItsKeyIs(t *testing.T) {
	dir, ids := deploy(t)
	_, strangers := deploy(t)
	statement, now := []byte("a page"), time.Now()
	seal := must(stuck(ids["a2"]).Seal(statement))
	for _, at := range []time.Time{now, now.AddDate(-1, 0, 0)} {
		if name, err := ids["a1"].Sealer(statement, seal, at); name != "a2" || err != nil {
			t.Errorf("at %v the sealer is %q: %v", at, name, err)
		}
	}
	refused := func(what string) func(string, error) {
		return func(_ string, err error) {
			if err == nil {
				t.Errorf("%s was believed", what)
			}
		}
	}
	refused("no seal")(ids["a1"].Sealer(statement, nil, now))
	refused("another statement")(ids["a1"].Sealer([]byte("a lie"), seal, now))
	refused("another deployment's key")(ids["a1"].Sealer(statement, must(strangers["a2"].Seal(statement)), now))
	refused("a key that has expired")(ids["a1"].Sealer(statement, seal, now.AddDate(1, 0, 0)))
	_, revocations := replace(t, dir, "a2")
	check(t, ids["a1"].Learn(revocations))
	refused("a key that is revoked")(ids["a1"].Sealer(statement, seal, now))
}
