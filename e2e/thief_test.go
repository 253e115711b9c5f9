package e2e

import (
	"bytes"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/node/transport"
	"larchfield.example/unidose/internal/setup/config"
)

func TestAStolenShimKeyCannotVoidALiveCall(t *testing.T) {
	c := startCell(t, func(d *config.Deployment) {
		cabinet, _ := d.System("cabinet") // Every deployment has one.
		cabinet.Standin.MinLatency.Duration, cabinet.Standin.MaxLatency.Duration = 3*time.Second, 3*time.Second
	})
	order := newOrder("o1", "ann", "d0005", 1)
	follower, releases := c.byRank()[4], 0
	for id := uint64(1); c.caller.put("a1", order, "Prefer", "wait=0").status != 200; id++ {
		log, err := os.ReadFile(c.cabinetLog())
		must(t, err)
		if releases = bytes.Count(log, []byte("\n")); releases > 1 {
			t.Fatalf("the dose was released %d times", releases)
		}
		void := &wire.Reply{Call: fmt.Sprintf("a:1:h900:o1:cabinet:%d", max(1, releases)), Proven: true}
		report := &wire.Report{Id: id, Sections: wire.SectionsOf(&wire.Command{Kind: &wire.Command_Reply{Reply: void}})}
		conn := c.dialAs(c.deployment.Dir, "shim-cabinet", follower, transport.Messages)
		_, _ = conn.Write(frame(wire.Marshal(&wire.FromShim{Reports: []*wire.Report{report}}))) // The real shim may have cut in.
		time.Sleep(100 * time.Millisecond)
		conn.Close()
	}
	c.auditAllAcknowledged()
	if !strings.Contains(c.log("a1"), "refused a report that a shim had no right to make") {
		t.Error("no refusal was logged")
	}
	if metrics := string(c.probe("a1", "/metrics").body); strings.Contains(metrics, `unidose_refused_reports_total{cell="a",node="a1",zone="z1"} 0`) {
		t.Error("no refusal was counted")
	}
}
