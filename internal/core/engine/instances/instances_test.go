package instances_test

import (
	"slices"
	"strings"
	"testing"

	"larchfield.example/unidose/internal/core/engine/breaker"
	"larchfield.example/unidose/internal/core/engine/instances"
	"larchfield.example/unidose/internal/core/engine/outbound"
	"larchfield.example/unidose/internal/core/engine/table"
	"larchfield.example/unidose/internal/core/engine/table/tabletest"
	"larchfield.example/unidose/internal/core/engine/text"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/core/wire/batch"
)

type cell struct {
	instances.Pool
	state *wire.EngineState
	table *table.Table
	woken []uint64
}

func (c *cell) Wake(number uint64)                  { c.woken = append(c.woken, number) }
func (*cell) WakeAll()                              {}
func (*cell) ReviewPauses()                         {}
func (*cell) Owes(*instances.Instance, uint64) bool { return false }

func cabinet(name string, tenants ...string) *wire.Instance {
	return &wire.Instance{System: "cabinet", Name: name, Tenants: tenants, Rest: len(tenants) == 0}
}

func listed(list ...*wire.Instance) *wire.Instances { return &wire.Instances{List: list} }

func newCell(t *testing.T, list ...*wire.Instance) *cell {
	c := &cell{state: &wire.EngineState{Settings: &wire.Settings{MaxInFlight: 400, CallTicks: 30, DeadlineMs: 30_000}}, table: tabletest.New()}
	c.restore(t)
	c.TakeFirst(listed(list...))
	return c
}

// restore is for a cell whose named instances are all asleep.
func (c *cell) restore(t *testing.T) {
	c.Pool = instances.New(c.state, c.table, new(text.NewNames()), c)
	if err := c.Restore([]string{"cabinet"}, nil); err != nil {
		t.Fatal(err)
	}
}

func (c *cell) open(name string, window uint32) *instances.Instance {
	in := c.Addressed("cabinet", wire.InstanceID(name))
	in.Begin(&wire.OpenEpoch{Number: in.Number + 1, Nonce: 7, Window: window})
	return in
}

func (c *cell) serving(tenant string) string { return c.RouteOf(tenant)[0].Label }

func TestATenantIsServedByTheInstanceThatListsItOrElseByTheRest(t *testing.T) {
	c := newCell(t, cabinet("east", "h1"), cabinet("west"))
	if c.restore(t); c.serving("h1") != "cabinet/east" || c.serving("h2") != "cabinet/west" {
		t.Errorf("h1 has %s, and h2 %s", c.serving("h1"), c.serving("h2"))
	}
	if c = newCell(t, cabinet("east", "h1")); !c.RouteOf("h1").IsWhole() || c.RouteOf("h2").IsWhole() {
		t.Error("with no rest, h1 alone should be served")
	}
}

func TestADirectoryThatCouldMisrouteACallIsRefused(t *testing.T) {
	for why, all := range map[string]*wire.Instances{
		"serve h1":           listed(cabinet("east", "h1"), cabinet("west", "h1")),
		"serve all the rest": listed(cabinet("east"), cabinet("west")),
		"name of another":    listed(cabinet("east", "h1"), cabinet("east", "h2")),
		"can't name":         listed(cabinet("a b")),
		"no system":          listed(&wire.Instance{System: "robot"}),
	} {
		if _, err := newCell(t).Draft(all); err == nil || !strings.Contains(err.Error(), why) {
			t.Errorf("want %q, and got %v", why, err)
		}
	}
	if c := newCell(t, cabinet("east"), cabinet("west")); c.RouteOf("h1").IsWhole() {
		t.Errorf("a cell that was founded so calls %s", c.serving("h1"))
	}
}

func TestAReplacedDirectoryWithdrawsWhatItRemovesAndRemembersFormerTenants(t *testing.T) {
	c := newCell(t, cabinet("east", "h1"), cabinet("west", "h2"))
	next := listed(cabinet("east", "h2"))
	draft, err := c.Draft(next)
	if err != nil || c.serving("h2") != "cabinet/west" {
		t.Fatalf("after a draft h2 has %s (%v)", c.serving("h2"), err)
	}
	var withdrawn []string
	c.Replace(next, draft, func(in *instances.Instance, _ *wire.Instance) { withdrawn = append(withdrawn, in.Label) })
	callers, _ := c.Board().CallersOf("cabinet/east")
	if c.serving("h2") != "cabinet/east" || !slices.Equal(withdrawn, []string{"cabinet/west"}) || !slices.Equal(callers, []string{"h1", "h2"}) {
		t.Errorf("h2 has %s, %v were withdrawn, and east has served %v", c.serving("h2"), withdrawn, callers)
	}
}

func TestAnIdleInstanceFallsAsleepAndKeepsItsEpoch(t *testing.T) {
	c := newCell(t, cabinet("east", "h1"), cabinet("west"))
	east, west := c.open("east", 0), c.open("west", 0)
	west.Add(outbound.Needed, 0, +1)
	for range 10 {
		c.state.Ticks++
		c.Lull()
	}
	if awake := c.AllAwake(); !slices.Equal(awake, []*instances.Instance{west}) {
		t.Fatalf("%d are awake", len(awake))
	}
	if c.restore(t); !c.Labelled(east.Label).Holds(7) {
		t.Errorf("it came back as %v", c.Labelled(east.Label).Epoch)
	}
}

func TestTheEarliestWaiterGoesOnOnceThereIsRoom(t *testing.T) {
	c := newCell(t, cabinet("east"))
	in := c.open("east", 1)
	in.Add(outbound.Awaited, 0, +1)
	in.AwaitRoom(9)
	in.AwaitRoom(4)
	c.Stir(in)
	if number, from := c.FirstReady(); from != nil {
		t.Fatalf("%d goes on though the window is full", number)
	}
	in.Add(outbound.Awaited, 0, -1)
	c.Stir(in)
	for _, want := range []uint64{4, 9, 0} {
		number, _ := c.FirstReady()
		if in.Unlist(number); number != want {
			t.Errorf("%d goes on, and not %d", number, want)
		}
	}
}

func TestAHoldOrAFenceLeavesNoRoomAndAHoldLapses(t *testing.T) {
	c := newCell(t, cabinet("east"))
	in := c.open("east", 0)
	if err := c.HoldCalls(&wire.HoldCalls{System: in.Label}); err != nil {
		t.Fatal(err)
	}
	c.state.LaggingTicks += instances.HoldTicks - 1
	if c.ReviewHolds(); c.HasRoom(in) {
		t.Error("it has room while it is held")
	}
	c.state.Ticks++
	if c.ReviewHolds(); !c.HasRoom(in) || in.ReleasedMs == 0 {
		t.Error("the hold has not lapsed, or its shims are not told")
	}
	if c.state.Fence = (&wire.Fence{}); c.HasRoom(in) {
		t.Error("it has room in a fenced cell")
	}
}

func TestAClosedEpochPutsAnInstanceOnProbationAndWakesItsWaiters(t *testing.T) {
	c := newCell(t, cabinet("east"))
	in := c.open("east", 0)
	in.Close()
	in.AwaitRoom(4)
	c.state.Ticks += breaker.QuietTicks
	if c.Watch(in); !c.ToBlame(in) || !slices.Equal(c.woken, []uint64{4}) {
		t.Fatalf("to blame: %t, and woken: %v", c.ToBlame(in), c.woken)
	}
	if c.EndProbation(c.open("east", 0)); c.OutOfReach(in) {
		t.Error("it is out of reach after a reply")
	}
}

func TestOnlyAnInstanceWithPeersIsDistrusted(t *testing.T) {
	c := newCell(t, cabinet("east", "h1"), cabinet("west"))
	if !c.Distrust([]string{"cabinet/east"}) || !c.NeedsDistrusted("h1") || c.NeedsDistrusted("h2") {
		t.Error("h1 alone should need one")
	}
	if c = newCell(t, cabinet("east")); c.Distrust([]string{"cabinet/east"}) || c.NeedsDistrusted("h1") {
		t.Error("a system's only instance is distrusted")
	}
}

func TestNewsNamesEachInstanceWithNewVotesOnce(t *testing.T) {
	c := newCell(t, cabinet("east", "h1"), cabinet("west"))
	in := c.open("west", 0)
	c.Cast(in, batch.Vote{Call: "one"})
	c.Cast(in, batch.Vote{Call: "two"})
	if news := slices.Collect(c.Board().TakeNews); len(news) != 1 || news[0].Label() != in.Label || len(slices.Collect(c.Board().TakeNews)) > 0 {
		t.Errorf("the news is of %d instances, or is told again", len(news))
	}
}
