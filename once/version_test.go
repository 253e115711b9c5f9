package once_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/once"
)

var (
	sanctions = once.NewCall[posting, verdict]("sanctions", once.ReadOnly, once.Since(1))
	payments  = once.NewState[int]("payments")
)

// versioned returns an application with those versions. Version 1 adds a system, a check, a table and a note.
func versioned(oldest, newest int) once.App[transfer] {
	return once.App[transfer]{
		Name: "test", OldestVersion: oldest, Version: newest, Calls: []once.AnyCall{debit, notify, sanctions}[:2+min(1, newest)],
		Check: func(r transfer) error {
			if newest >= 1 && r.Cents > 100 {
				return errors.New("too much")
			}
			return nil
		},
		Earlier: func(app *once.App[transfer], version int) {
			if version < 1 {
				app.Check = nil
			}
		},
		Plan: func(p *once.Plan, r transfer) {
			if p.Version() >= 1 {
				payments.Claim(p, r.From)
			}
		},
		Run: func(t *once.Task, r transfer) error {
			if t.Version() >= 1 {
				_, err := sanctions.Do(t, posting{r.To, 0})
				before, _ := payments.Get(t, r.From)
				if err != nil {
					return err
				}
				payments.Set(t, r.From, before+1)
				t.Note("before", before)
			}
			if r.Cents == 13 && !t.Waives("unlucky") {
				return once.Reject("unlucky")
			}
			_, err := debit.Do(t, posting{r.From, r.Cents})
			t.Commit()
			notify.Start(t, posting{r.To, r.Cents})
			return err
		},
		Overridable: []string{"unlucky"},
		Recovery:    once.Recovery{Rebuild: func(string, json.RawMessage, time.Time) any { return transfer{"a", "b", 5} }},
	}
}

func (c *cell[R]) tryRaise(to, common uint32, instances ...*wire.Instance) engine.Receipt {
	c.t.Helper()
	raise := &wire.Raise{To: &wire.CellVersion{Library: wire.NewestLibrary, Rules: to}, Instances: &wire.Instances{List: instances}}
	act := &wire.Act{Id: 1000 + c.engine.Lineage().Index, Kind: &wire.Act_Raise{Raise: raise}}
	return c.apply(&wire.Entry{CommonVersion: &wire.CellVersion{Library: wire.NewestLibrary, Rules: common}}, &wire.Command{Kind: &wire.Command_Act{Act: act}})
}

func (c *cell[R]) raise() {
	c.t.Helper()
	if receipt := c.tryRaise(1, 1); receipt.Refusal != engine.Accepted {
		c.t.Fatal(receipt.Why)
	}
	c.commit(&wire.Command{Kind: &wire.Command_OpenEpoch{OpenEpoch: &wire.OpenEpoch{System: "sanctions", Number: 1, Nonce: 1}}})
}

func (c *cell[R]) wantLacking(app once.App[R]) {
	c.t.Helper()
	if _, err := engine.Restore(c.name, app.Definition().Rules, c.disk, c.saved); !errors.Is(err, engine.ErrLacksVersion) {
		c.t.Fatalf("a build of versions %d to %d got %v", app.OldestVersion, app.Version, err)
	}
}

func TestANewBuildWritesWhatTheOldOneWouldUntilTheRaise(t *testing.T) {
	old, mixed := startWithMailAway(t, versioned(0, 0)), startWithMailAway(t, versioned(0, 0))
	for i, step := range []func(*cell[transfer]){
		func(c *cell[transfer]) { c.submit("1", transfer{"a", "b", 500}) },
		func(c *cell[transfer]) { c.submit("2", transfer{"a", "b", 13}) },
		func(c *cell[transfer]) { c.reply("1", debit, yes); c.ticks(200) },
		(*cell[transfer]).bringMailBack,
		func(c *cell[transfer]) { c.reply("1", notify, yes); c.want("1", "done") },
	} {
		app := versioned(0, 1-i%2)
		mixed.rules = app.Definition().Rules
		step(old)
		step(mixed)
		if !bytes.Equal(old.saved, mixed.saved) || !maps.EqualFunc(old.disk, mixed.disk, bytes.Equal) {
			t.Fatalf("the disks differ after step %d", i)
		}
	}
}

func TestANewBuildOnABlankDiskReplaysTheFoundingAsTheOldOneDid(t *testing.T) {
	var saved [2][]byte
	for newest := range saved {
		app := versioned(0, newest)
		c := &cell[transfer]{t: t, rules: app.Definition().Rules, disk: enginetest.Disk{}}
		c.apply(&wire.Entry{Settings: &wire.Settings{}, FirstVersion: &wire.CellVersion{Library: wire.NewestLibrary}})
		saved[newest] = c.saved
	}
	if !bytes.Equal(saved[0], saved[1]) {
		t.Error("their checkpoints differ")
	}
}

func TestTasksEndUnderTheRulesThatTheyBeganWith(t *testing.T) {
	for _, neverRestarts := range []bool{false, true} {
		c := startWithMailAway(t, versioned(0, 0))
		c.submit("parked", transfer{"a", "b", 500})
		c.reply("parked", debit, yes)
		c.ticks(200)
		c.submit("flying", transfer{"a", "b", 7})
		c.submit("rejected", transfer{"a", "c", 13})
		c.upgrade(versioned(0, 1))
		c.neverRestarts = neverRestarts
		rejected := slices.Clone(c.engine.Record("t", "rejected"))
		c.raise()

		c.reply("flying", debit, yes)
		if refusal := c.submit("large", transfer{"a", "b", 500}); refusal != engine.Malformed {
			t.Errorf("the new check gave %v", refusal)
		}
		c.submit("new", transfer{"a", "b", 9})
		c.commit(&wire.Command{Kind: &wire.Command_Override{Override: &wire.Override{Tenant: "t", Id: "rejected"}}})
		c.wantSent("sanctions", `{"Account":"b","Cents":0}`, `{"Account":"c","Cents":0}`)
		c.reply("new", sanctions, yes)
		c.reply("new", debit, yes)
		c.wantLacking(versioned(0, 0))
		c.wantLacking(versioned(1, 1))

		c.bringMailBack()
		for _, id := range []string{"parked", "flying", "new"} {
			c.reply(id, notify, yes)
			c.want(id, "done")
		}
		c.wantNotes("flying", "")
		c.wantNotes("new", `"before":0`)
		if !bytes.Equal(rejected, c.engine.Record("t", "rejected")) || c.engine.OldestInUse() != 1 {
			t.Errorf("an old record has changed, or rules %d are still in use", c.engine.OldestInUse())
		}
		c.neverRestarts = false
		c.upgrade(versioned(1, 1))
		if refusal := c.submit("parked", transfer{"a", "b", 500}); refusal != engine.Accepted {
			t.Errorf("the resend of a task whose rules are gone got %v", refusal)
		}
	}
}

func TestARaiseNeedsTheLeadersWordForEveryNode(t *testing.T) {
	c := start(t, versioned(0, 0))
	for _, app := range []once.App[transfer]{versioned(0, 0), versioned(0, 2)} {
		if c.upgrade(app); !strings.HasSuffix(c.tryRaise(2, 1).Why, engine.RaiseAgain) || c.engine.Version().GetRules() != 0 {
			t.Fatalf("the cell is at %v", c.engine.Version())
		}
	}
	if c.tryRaise(2, 2).Refusal != engine.Accepted || c.tryRaise(1, 2).Refusal != engine.Declined || c.engine.Version().Rules != 2 {
		t.Fatalf("the cell is at %v", c.engine.Version())
	}
}

func TestABuildThatLacksTheVersionStopsAtTheRaise(t *testing.T) {
	for _, to := range []*wire.CellVersion{{Library: wire.NewestLibrary, Rules: 1}, {Library: wire.NewestLibrary + 1}} {
		e := start(t, versioned(0, 0)).engine
		e.Begin(&wire.Entry{CommonVersion: to})
		e.Apply(&wire.Command{Kind: &wire.Command_Act{Act: &wire.Act{Kind: &wire.Act_Raise{Raise: &wire.Raise{To: to}}}}})
		if e.End(); !errors.Is(e.Err(), engine.ErrLacksVersion) {
			t.Errorf("a raise to %v gave %v", to, e.Err())
		}
	}
}

func TestARaiseBringsTheInstancesOfItsNewSystemsOnly(t *testing.T) {
	c := start(t, versioned(0, 0))
	c.upgrade(versioned(0, 1))
	east := &wire.Instance{System: "sanctions", Name: "east", Rest: true}
	if c.tryRaise(1, 1, east, &wire.Instance{System: "sanctions", Name: "west", Rest: true}).Refusal != engine.Declined {
		t.Fatal("two instances serve one tenant")
	}
	c.tryRaise(1, 1, east, &wire.Instance{System: "bank", Name: "other", Rest: true})
	c.wait(1)
	var labels []string
	for instance := range c.engine.Instances().Of("t") {
		labels = append(labels, instance.Label())
	}
	if !slices.Equal(labels, []string{"bank", "mail", "sanctions/east"}) {
		t.Errorf("the tenant has %v", labels)
	}
}

func TestANewCellBeginsAtTheNewestVersion(t *testing.T) {
	c := start(t, versioned(1, 2))
	c.submit("1", transfer{"a", "b", 5})
	if id := c.engine.Epoch("sanctions").Stream()[0].Call; id != "a:1:t:1:sanctions:v2:1" || !engine.IsCallID(c.rules, id) {
		t.Errorf("its first call is %s", id)
	}
}

func TestATenantMovesOnlyToACellThatIsAsNew(t *testing.T) {
	a, b := startWithMailAway(t, versioned(0, 0)), startAs(t, "b", versioned(0, 1))
	a.submit("1", transfer{"a", "b", 5})
	a.reply("1", debit, yes)
	b.ticks(200)
	if a.ticks(200); a.engine.Parked() != 1 {
		t.Fatal("the task is not parked")
	}
	move(a, b, func() {})
	b.ticks(2)
	b.reply("1", notify, yes)
	b.want("1", "done")
	b.wantSent("sanctions")

	back := &wire.Move{Tenant: "t", Version: b.engine.Moves("t") + 1, From: "b", To: "a"}
	b.step(&wire.MoveStep{Kind: &wire.MoveStep_Offer{Offer: back}})
	page := b.engine.View(b.disk).Fill(b.engine.BlankPage("t", 0, nil, 0, nil))
	if refusal := a.step(copyOf(page)); refusal != engine.Malformed {
		t.Fatalf("the older cell gave %v", refusal)
	}
	a.upgrade(versioned(0, 1))
	if a.raise(); a.step(copyOf(page)) != engine.Accepted {
		t.Error("it refuses the page after its raise too")
	}
}

func TestAReplayGivesEachTaskTheVersionThatItHad(t *testing.T) {
	c := start(t, versioned(0, 0))
	c.upgrade(versioned(0, 1))
	run := &wire.Replay{Run: 1}
	show := func(traces ...[]string) engine.Receipt {
		step := &wire.ReplayStep{After: run}
		for _, calls := range traces {
			trace := &wire.Trace{}
			for _, call := range calls {
				trace.Attempts = append(trace.Attempts, &wire.Evidence{Call: call, Replies: [][]byte{[]byte(yes)}, Request: []byte(`{}`)})
			}
			step.Traces = append(step.Traces, trace)
		}
		return c.commit(&wire.Command{Kind: &wire.Command_Replay{Replay: step}})
	}
	lost := [][]string{{"a:1:t:old:bank.debit:1", "a:1:t:old:mail:1"}, {"a:2:t:new:sanctions:v1:1", "a:2:t:new:bank.debit:v1:1", "a:2:t:new:mail:v1:1"}}
	if show(); !strings.Contains(show(lost...).Why, "run upgrade") {
		t.Fatal("the cell replayed a task of a version that it has forgotten")
	}
	if c.raise(); show(lost...).Refusal != engine.Accepted || c.engine.OpenIncidents() != 0 {
		t.Fatalf("the replay was declined, or raised %v", c.engine.Incidents())
	}
	for id, notes := range map[string]string{"old": "", "new": `"before":0`} {
		c.want(id, "done")
		c.wantNotes(id, notes)
	}
}

func TestANewCallThatIsNotGuardedIsAFault(t *testing.T) {
	c, careless := start(t, versioned(0, 0)), versioned(0, 1)
	careless.Run = func(t *once.Task, _ transfer) error {
		_, err := sanctions.Do(t, posting{})
		return err
	}
	c.upgrade(careless)
	if c.submit("1", transfer{"a", "b", 5}); !strings.Contains(c.record("1").Fault, "older version") {
		t.Errorf("its fault is %q", c.record("1").Fault)
	}
}
