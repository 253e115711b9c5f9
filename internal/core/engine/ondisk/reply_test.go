package ondisk_test

import (
	"testing"

	"larchfield.example/unidose/internal/core/engine/ondisk"
	"larchfield.example/unidose/internal/core/wire"
)

func TestOnlyACallsOwnReplyIsTakenForACopy(t *testing.T) {
	task := &wire.Task{CallNames: "card ledger ledger.debit mail", Calls: []*wire.Call{
		{Stage: wire.Call_ANSWERED, Reply: []byte("one")}, {Stage: wire.Call_DROPPED},
		{Stage: wire.Call_ANSWERED, Reply: []byte("two")}, {Stage: wire.Call_ANSWERED, Reply: []byte("one")},
	}}
	encoded := wire.Marshal(task)
	for _, c := range []struct {
		call, reply string
		want        bool
	}{
		{"card", "one", true}, {"ledger.debit", "two", true}, {"mail", "one", true},
		{"card", "two", false}, {"ledger", "two", false}, {"ledger", "", false}, {"card", "", false}, {"other", "one", false},
	} {
		if ondisk.IsAnsweredBy(encoded, c.call, []byte(c.reply)) != c.want {
			t.Errorf("it is wrong about %+v", c)
		}
	}
	reply := []byte("one")
	if allocations := testing.AllocsPerRun(10, func() { ondisk.IsAnsweredBy(encoded, "mail", reply) }); allocations > 0 {
		t.Errorf("it allocates %v times", allocations)
	}
	task.Settled = []*wire.Settled{{}}
	for name, other := range map[string][]byte{"settled": wire.Marshal(task), "cut short": encoded[:len(encoded)-1], "missing": nil} {
		if ondisk.IsAnsweredBy(other, "card", reply) {
			t.Errorf("a task that is %s has the reply", name)
		}
	}
}
