package replica

import (
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/wire"
)

// relayInterval is how often a shim is asked to relay a reply. Nothing says when it
// has, so it is asked again for as long as the reply matters.
const relayInterval = time.Second

const (
	// maxReportBytes is far more than an honest shim puts in a report. A longer one could make an
	// entry that no peer can be sent.
	maxReportBytes = 4 << 20
	// maxReportedBytes bounds the reports that wait here for their entry, each counted as
	// reportOverheadBytes more than it is. A shim keeps what is dropped, and reports it again.
	maxReportedBytes, reportOverheadBytes = 32 << 20, 512
)

// takeReport queues a report under its shim's name, and leaves its items for the engine to judge. It
// is committed and acknowledged even if all of it is refused: a shim sends a report again until
// it is, and all its later ones wait behind that.
func (r *Replica) takeReport(link *shimLink, report *wire.Report) {
	p := &r.proposer
	if !r.serving() || p.reports[report.Id] || p.reported >= maxReportedBytes {
		return
	}
	if wire.Stamp(report.Sections, link.name, link.system); report.SizeVT() > maxReportBytes {
		r.refuse(1, engine.RefusedReport{Shim: link.name, Kind: "too_long"})
		report = &wire.Report{Id: report.Id}
	}
	p.reports[report.Id] = true
	p.reported += roomFor(report)
	p.unsent = append(p.unsent, item{report: report, shim: link})
}

func roomFor(report *wire.Report) int { return report.SizeVT() + reportOverheadBytes }

func (r *Replica) refuse(count int, first engine.RefusedReport) {
	r.refusedReports += uint64(count)
	r.effects.Refused = append(r.effects.Refused, first)
}

// sendBack has the shims give those replies again, whole. They hear of it in the very message that says
// that the reports are committed, so none can forget a reply that the cell has yet to weigh.
func (r *Replica) sendBack(replies []engine.Unplaced) {
	for _, reply := range replies {
		if link, call := r.shim(reply.Shim), reply.Call; link != nil {
			link.unplaced = append(link.unplaced, &wire.Unplaced{Instance: call.Instance, Nonce: call.Nonce, Number: call.Number})
		}
	}
}

// RefusedReports counts those that this replica has seen since it started.
func (r *Replica) RefusedReports() uint64 { return r.refusedReports }

// relays returns the shim's replies that proved an incident of a tenant which had
// already left. Only the shim that heard a reply is believed about it, and it talks to every cell.
func (r *Replica) relays(link *shimLink) []*wire.Relay {
	if r.now < link.relayAt {
		return nil
	}
	link.relayAt = r.now + relayInterval
	return r.engine.Relays(link.name)
}
