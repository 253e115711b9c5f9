package health

import (
	"fmt"
	"slices"
	"testing"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
)

func TestOnlyInstancesInTroubleAreShownByName(t *testing.T) {
	c, all := et.New(t), &wire.Instances{List: []*wire.Instance{{System: "cabinet", Name: "retired"}}}
	for i := range 300 {
		all.List = append(all.List, &wire.Instance{System: "cabinet", Name: fmt.Sprint("c", i), Tenants: []string{fmt.Sprint("h", i)}})
	}
	c.Commit(&wire.Command{Kind: &wire.Command_Act{Act: &wire.Act{Id: 1000, Kind: &wire.Act_Assign{Assign: all}}}})
	shown := func() map[string]System {
		rows := map[string]System{}
		for _, s := range describeSystems(c.Engine, nil, nil) {
			rows[s.Name] = s
		}
		return rows
	}
	if rows := shown(); len(rows) != 4+maxTroubled || rows["cabinet/*"].Open {
		t.Errorf("with all away there are %d rows, and the sum is %+v", len(rows), rows["cabinet/*"])
	}
	for _, instance := range all.List[2:] {
		c.Open(instance.Label(), et.Settle)
	}
	if rows := shown(); len(rows) != 5 || rows["cabinet/c0"].Instances != 1 || !rows["cabinet/*"].Open || rows["cabinet/*"].Instances != 299 {
		t.Errorf("with one away the rows are %+v", rows)
	}
}

func TestAHungSystemIsShownAsSuchBetweenItsFewCalls(t *testing.T) {
	c := et.New(t)
	hung := func() bool {
		return slices.ContainsFunc(describeSystems(c.Engine, nil, nil), func(s System) bool { return s.Name == "cabinet" && s.Probation })
	}
	c.Place(c.Order("o1", "ann", "d1"), et.Priced)
	if hung() {
		t.Error("it is shown as hung before its call is late")
	}
	for range 3 {
		if c.TimeOut(); !hung() {
			t.Error("it has left a call in doubt, and is shown as well")
		}
	}
	if c.Reply("cabinet", "o1", et.Released); hung() {
		t.Error("it has answered, and is still shown as hung")
	}
}
