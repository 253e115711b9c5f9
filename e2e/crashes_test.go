package e2e

import (
	"encoding/json"
	"net/http"
	"os"
	"testing"
	"time"

	"larchfield.example/unidose/internal/lab/history"
	"larchfield.example/unidose/internal/setup/config"
)

func TestKillingTheLeaderUnderLoadFailsNoOrder(t *testing.T) {
	for name, edit := range map[string]func(*config.Deployment){
		"both abilities": func(*config.Deployment) {},
		"neither ability": func(d *config.Deployment) {
			for i := range d.Systems {
				d.Systems[i].Ordered, d.Systems[i].Settle = false, false
			}
		},
		"total ordering": func(d *config.Deployment) { d.Ordering = config.OrderingTotal },
	} {
		t.Run(name, func(t *testing.T) {
			c := startCell(t, edit)
			traffic := c.play()
			c.kill(c.byRank()[0])
			traffic.awaitAcknowledged()
			traffic.finish()
			c.auditAllAcknowledged()
		})
	}
}

// The other tests have slack timeouts, so that a busy machine does not pass for a fault.
func TestKillingTheLeaderUnderTheTimeoutsThatShipFailsNoOrder(t *testing.T) {
	c := startShippedCell(t)
	traffic := c.play()
	leader := c.byRank()[0]
	c.kill(leader)
	traffic.awaitAcknowledged()
	c.restart(leader)
	traffic.finish()
	c.auditAllAcknowledged()
}

func TestTwoReplicasDieAndReturnAndThenCarryTheCell(t *testing.T) {
	c := startCell(t)
	traffic := c.play()
	ranked := c.byRank()
	c.kill(ranked[:2]...)
	traffic.awaitAcknowledged()

	c.restart(ranked[:2]...)
	c.awaitServing()
	c.kill(ranked[2:4]...)
	traffic.awaitAcknowledged()
	traffic.finish()
	c.auditAllAcknowledged()
}

func TestWithThreeDownNothingIsAcknowledgedOrReleasedUntilTheyReturn(t *testing.T) {
	c := startCell(t)
	traffic := c.play()
	ranked := c.byRank()
	c.kill(ranked[2:]...) // The leader lives, and at first believes that it leads.
	downUS := time.Now().UnixMicro()

	order := newOrder("during", "p1", "d0003", 1)
	for _, survivor := range ranked[:2] {
		for _, got := range []answer{c.caller.put(survivor, order), c.caller.get(survivor, order)} {
			if got.status != http.StatusServiceUnavailable || got.header.Get("Retry-After") == "" {
				t.Errorf("without a majority, %s answered %v", survivor, got)
			}
		}
	}
	traffic.awaitSent()
	upUS := time.Now().UnixMicro()
	c.restart(ranked[2:]...)
	traffic.awaitAcknowledged()
	traffic.finish()
	c.caller.place(ranked[0], order)
	c.auditAllAcknowledged()

	evidence := c.evidence()
	sentBefore := map[string]bool{}
	for _, attempt := range evidence.Attempts {
		if attempt.StartUS <= downUS {
			sentBefore[attempt.Request.OrderID] = true
		} else if attempt.EndUS < upUS && attempt.HTTP != 0 && attempt.HTTP != http.StatusServiceUnavailable {
			t.Errorf("without a majority, %+v was answered with %d", attempt.Request, attempt.HTTP)
		}
	}
	for system, actions := range evidence.Actions {
		for _, action := range actions {
			var request history.Request
			if json.Unmarshal(action.Request, &request) == nil && action.AtUS < upUS && !sentBefore[request.OrderID] {
				t.Errorf("without a majority, %s performed %s", system, action.Call)
			}
		}
	}
}

func TestTheWholeCellIsKilledAndRestarted(t *testing.T) {
	c := startCell(t)
	traffic := c.play()
	c.kill(replicas...)
	c.restart(replicas...)
	traffic.awaitAcknowledged()
	traffic.finish()
	c.auditAllAcknowledged()
}

func TestEveryReplicaAndShimIsKilledAndNoMarkerSurvives(t *testing.T) {
	c := startCell(t)
	traffic := c.play()
	c.kill("shim-formulary", "shim-cabinet", "shim-billing", "shim-register")
	c.kill(replicas...)
	must(t, os.RemoveAll(c.deployment.MarkerDir))
	must(t, c.StartAll())
	traffic.awaitAcknowledged()
	traffic.finish()
	c.auditAllAcknowledged()
}
