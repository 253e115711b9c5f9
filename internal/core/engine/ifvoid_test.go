package engine_test

import (
	"testing"

	"larchfield.example/unidose/internal/core/engine"
	et "larchfield.example/unidose/internal/core/engine/enginetest"
)

func TestADoubtForetellsWhatItsVoidDoes(t *testing.T) {
	for name, test := range map[string]struct {
		// doubt leaves one call of o1 in doubt, at the system.
		doubt                 func(*testing.T, *et.Cell)
		system, ifVoid, state string
		hasDeadline           bool
	}{
		"in time": {func(_ *testing.T, c *et.Cell) { doubtFour(c) }, "cabinet", engine.SentAgain, "pending", true},
		"past its deadline": {func(_ *testing.T, c *et.Cell) {
			doubtFour(c)
			c.Tick(et.Deadline)
		}, "cabinet", engine.TaskFails, "failed deadline", false},
		"overtaken in its bin": {func(_ *testing.T, c *et.Cell) {
			c.Open("cabinet", et.Ordered)
			c.Place(c.Order("o1", "ann", "aspirin"), et.Free)
			c.Place(c.Order("o2", "bob", "aspirin"), et.Free)
			c.WantSent("cabinet", "o1", "o2")
			c.Reply("cabinet", "o2", et.Released)
			c.TimeOut()
		}, "cabinet", engine.TaskFails, "failed cabinet_unavailable", false},
		"after the dose has left": {func(_ *testing.T, c *et.Cell) {
			c.Open("register", et.Ordered)
			c.Place(c.Order("o1", "ann", "morphine"), et.Controlled)
			c.Reply("cabinet", "o1", et.Released)
			c.Reply("billing", "o1", `{"ref":"b"}`)
			c.WantSent("register", "o1")
			c.TimeOut()
			c.Tick(et.Deadline)
		}, "register", engine.SentAgain, "pending", false},
		"an earlier attempt is proved": {func(t *testing.T, c *et.Cell) {
			first := doubtFour(c)
			resolveAs(t, c, first, "")
			c.Open("cabinet", et.Ordered)
			c.WantSent("cabinet", "o1")
			c.ReplyTo(first, et.Released)
			c.TimeOut()
		}, "cabinet", engine.EarlierStands, "dispensed", false},
	} {
		t.Run(name, func(t *testing.T) {
			c := et.New(t)
			deadlineMS := c.Now.Add(et.CallsUntil).UnixMilli()
			if test.doubt(t, c); !test.hasDeadline {
				deadlineMS = 0
			}
			doubts := c.Doubts()
			if len(doubts) != 1 || doubts[0].IfVoid != test.ifVoid || doubts[0].DeadlineMS != deadlineMS {
				t.Fatalf("the doubts are %+v, want %s until %d", doubts, test.ifVoid, deadlineMS)
			}
			resolveAs(t, c, doubts[0].Call, "")
			if c.Open(test.system, et.Ordered); test.ifVoid == engine.SentAgain {
				c.WantSent(test.system, "o1")
			} else {
				c.WantSent(test.system)
			}
			c.Want("o1", test.state)
		})
	}
}
