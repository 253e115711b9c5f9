package operator

import (
	"encoding/json"
	"fmt"
	"strings"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/outside"
	"larchfield.example/unidose/internal/ops/actionlog"
	"larchfield.example/unidose/once/onceclient"
	"larchfield.example/unidose/once/strictjson"
)

// laneCounts follows a count that the system's replies carry, if the application knows of
// one, in each lane that has an attested call. A count that skips shows an action which
// the log lacks.
type laneCounts struct {
	rules   engine.Rules
	count   app.Count
	tenants map[string]bool
	lanes   map[actionlog.TenantLane]*laneCount
}

func laneOf(doubt onceclient.Doubt) actionlog.TenantLane {
	tenant, _ := doubt.Task()
	return actionlog.TenantLane{Tenant: tenant, Lane: doubt.Lane}
}

type laneCount struct {
	skipped func(request, reply json.RawMessage) bool
	// afterGap is the latest call before which the count skipped.
	afterGap string
}

// countLanes takes the lanes from the cells' own doubts, since a list may be made by hand.
func (r Reconciliation) countLanes(doubts []onceclient.Doubt) *laneCounts {
	count, counted := r.App.Recovery.Counts[r.System]
	c := &laneCounts{r.App.Rules, count, map[string]bool{}, map[actionlog.TenantLane]*laneCount{}}
	attested := callsOf(r.VoidAbsent)
	for _, doubt := range doubts {
		if key := laneOf(doubt); counted && attested[doubt.Call] && key.Lane != "" {
			c.tenants[key.Tenant], c.lanes[key] = true, &laneCount{skipped: count.Follow()}
		}
	}
	return c
}

func (c *laneCounts) follow(action *outside.Action) {
	tenant, _, _ := callid.Parse(action.Call)
	if !c.tenants[tenant] || !actionlog.Performed(action) {
		return
	}
	lane := c.lanes[actionlog.TenantLane{Tenant: tenant, Lane: c.count.Lane(action.Request)}]
	if lane != nil && strictjson.Check(action.Reply) == nil && lane.skipped(action.Request, action.Reply) {
		lane.afterGap = strings.Clone(action.Call)
	}
}

// check ignores a gap from before the absent call's turn, since a lane's calls keep their
// order. Somebody may have changed the count by hand long ago.
func (c *laneCounts) check(absent []onceclient.Doubt) error {
	for _, doubt := range absent {
		lane := c.lanes[laneOf(doubt)]
		if lane == nil {
			continue
		}
		if cell, _ := callid.Origin(lane.afterGap); cell == doubt.Cell && compareTurns(c.rules, lane.afterGap, doubt.Call) > 0 {
			return fmt.Errorf("its lane's count skips just before %s, which is where %s would be", lane.afterGap, doubt.Call)
		}
	}
	return nil
}
