package forecast_test

import (
	"testing"

	"larchfield.example/unidose/internal/core/engine/forecast"
	"larchfield.example/unidose/internal/core/engine/instances"
	"larchfield.example/unidose/internal/core/engine/outbound"
	"larchfield.example/unidose/internal/core/engine/present"
	"larchfield.example/unidose/internal/core/engine/table/tabletest"
	"larchfield.example/unidose/internal/core/engine/tenants"
	"larchfield.example/unidose/internal/core/engine/text"
	"larchfield.example/unidose/internal/core/wire"
)

// cell has two cabinets, one for h1 and one for the rest. Each takes ten calls at once.
type cell struct {
	forecast.Forecaster
	state   *wire.EngineState
	pool    instances.Pool
	tenants tenants.Table
}

func newCell(t *testing.T, places uint32) *cell {
	c := &cell{state: &wire.EngineState{Settings: &wire.Settings{MaxInFlight: places, CallTicks: 30, DeadlineMs: 10_000 + present.LagMS}}}
	c.pool = instances.New(c.state, tabletest.New(), new(text.NewNames()), nil)
	if err := c.pool.Restore([]string{"cabinet"}, nil); err != nil {
		t.Fatal(err)
	}
	c.pool.TakeFirst(&wire.Instances{List: []*wire.Instance{
		{System: "cabinet", Name: "east", Tenants: []string{"h1"}}, {System: "cabinet", Name: "west", Rest: true},
	}})
	for _, name := range []string{"east", "west"} {
		c.pool.Addressed("cabinet", wire.InstanceID(name)).Begin(&wire.OpenEpoch{Number: 1, Nonce: 1, Window: 10})
	}
	c.tenants = tenants.New(&c.pool, func(string) bool { return true })
	c.Forecaster = forecast.New(c.state, &c.pool, &c.tenants)
	return c
}

// flood admits tasks of that weight, which each need one call, until the tenant is refused. It returns how many.
func (c *cell) flood(name string, weight int64) (admitted int) {
	for tenant := c.tenants.Of(name); !c.IsFull(tenant); admitted++ {
		c.tenants.Count(tenant, +1)
		c.tenants.Gain(tenant, weight)
		tenant.Needed[0]++
		tenant.Route[0].Add(outbound.Needed, 0, +1)
	}
	return admitted
}

// teach has the tenant's cabinet take so long over each of many calls.
func (c *cell) teach(tenant string, tookMS int64) {
	for range 2000 {
		c.TimeTurn(c.tenants.Of(tenant).Route[0], c.state.NowMs-tookMS, true)
	}
}

func TestAFloodGetsNoMoreThanItsSystemClearsInTimeAndLeavesRoomForOthers(t *testing.T) {
	for _, turnMS := range []int64{50, 200, 1000} {
		c := newCell(t, 100_000)
		c.teach("h2", turnMS)
		if clearsMS := int64(c.flood("h2", 100)) / 10 * turnMS; clearsMS < 3000 || clearsMS > 5000 {
			t.Errorf("with turns of %d ms, the backlog takes %d ms of 10 s", turnMS, clearsMS)
		}
		if c.IsFull(c.tenants.Of("h3")) || c.IsFull(c.tenants.Of("h1")) {
			t.Errorf("with turns of %d ms, another tenant is refused", turnMS)
		}
	}
}

func TestHeavyTasksHaveFewerPlaces(t *testing.T) {
	light, heavy := newCell(t, 100), newCell(t, 100)
	if few, many := heavy.flood("h1", 1<<20), light.flood("h1", 100); few != 12 || many != 50 {
		t.Errorf("a tenant got %d places of 24 MiB, and %d of 100", few, many)
	}
}

func TestRepliesWeighBeforeTheyCome(t *testing.T) {
	c := newCell(t, 100)
	c.flood("h1", 1)
	c.WeighReply(c.tenants.Of("h1").Route[0], make([]byte, 1<<20))
	if c.Tick(c.NextRota(false), nil); c.Places() != 23 {
		t.Errorf("there are %d places", c.Places())
	}
}

func TestAChainGrowsToItsLimitAndShrinksAsItsTasksLeave(t *testing.T) {
	c := newCell(t, 100_000)
	c.teach("h1", 1)
	chain := []*forecast.Rounds{{}}
	next := func() (wait forecast.Outlook, tooLong bool) {
		c.SeePlaced(&wait, chain[len(chain)-1], true)
		return wait, c.IsChainTooLong(c.tenants.Of("h1"), wait)
	}
	for wait, tooLong := next(); !tooLong; wait, tooLong = next() {
		chain = append(chain, &forecast.Rounds{})
		c.JoinChains(chain[len(chain)-1], wait)
	}
	if waiting := len(chain) - 1; waiting != forecast.MaxRounds {
		t.Fatalf("%d tasks wait", waiting)
	}
	c.LeaveChains(chain[1])
	if _, tooLong := next(); tooLong {
		t.Error("a round that is over still counts")
	}
	var recount forecast.Recount
	for _, rounds := range chain {
		recount.Add("h1", 0, false, rounds)
	}
	c.Verify(&recount, func(holds bool, claim string) {
		if !holds {
			t.Error("it is false that", claim)
		}
	})
}

func TestTheLineOfTotalOrderingIsBoundedByItsRounds(t *testing.T) {
	c := newCell(t, 100_000)
	c.state.Settings.Total = true
	c.teach("h1", 100)
	var rounds uint64
	for ; !c.IsFull(c.tenants.Of("h1")); rounds++ {
		c.OpenRound("h1", 10*(rounds+1))
	}
	if tookMS := rounds * 150; tookMS < 3000 || tookMS > 4000 {
		t.Errorf("its rounds take %d ms of 10 s", tookMS)
	}
	if !c.HasRoundBetween(9, 11) || c.HasRoundBetween(10, 20) {
		t.Error("a round lies between other tasks than those around its opener")
	}
}

func TestALargeOutageSpreadsItsWorkOverARota(t *testing.T) {
	c := newCell(t, 100_000)
	east := c.tenants.Of("h1").Route[0]
	east.Close()
	east.Unfinished = 400
	c.Tick(c.NextRota(false), nil)
	turns := 0
	for ; c.state.Ticks < 8; c.state.Ticks++ {
		if c.NextRota(false).HasTurn(5) {
			turns++
		}
	}
	if turns != 2 || !c.NextRota(true).OnlyDeadlines {
		t.Errorf("a task had %d turns in 8 ticks, or a lagging tick looks at instances", turns)
	}
}
