package load

import (
	"context"
	"time"

	"larchfield.example/unidose/client"
	"larchfield.example/unidose/internal/lab/history"
)

// A Notice makes its event a movement, a link or a discharge, as of the event's time. It has one of Kind, SameAs and Visit.
type Notice struct {
	// A movement's own id is the event's OrderID, and Of is the order that it names.
	Kind    string `json:"kind,omitempty"`
	Witness string `json:"witness,omitempty"`
	Of      string `json:"of,omitempty"`
	SameAs  string `json:"same_as,omitempty"`
	Visit   string `json:"visit,omitempty"`
}

// perhapsNoticed has its own source of chance. Its notices come once their order should have ended, since one that is cancelled counts as infinitely slow.
func (g *generator) perhapsNoticed(order Event) Event {
	if g.Notices == 0 || g.noticeRandom.Float64() >= g.Notices {
		return order
	}
	e := order
	e.AtMS, e.OrderID, e.By = toMicrosecond(order.AtMS+settlingMS*(1+g.noticeRandom.Float64())), order.OrderID+"-m", "nurse"
	switch draw := g.noticeRandom.Float64(); {
	case draw < 0.3:
		e.Notice = &Notice{Kind: "taken", Of: order.OrderID}
	case draw < 0.55:
		e.Notice = &Notice{Kind: "taken"}
	case draw < 0.75:
		e.Notice = &Notice{Kind: "returned", Of: order.OrderID}
	case draw < 0.9:
		e.Notice = &Notice{Kind: "wasted", Of: order.OrderID, Witness: "other"}
	case draw < 0.95:
		e.Notice = &Notice{SameAs: order.Cabinet + g.patients[g.noticeRandom.IntN(patientsPerCabinet)]}
	default:
		e.Notice = &Notice{Visit: order.OrderID}
	}
	g.schedule(e)
	return order
}

// noticeOf returns its line of the history.
func (p *play) noticeOf(e Event) (op string, r history.Request) {
	n := e.Notice
	r = history.Request{Hospital: e.Hospital, Patient: e.Patient, SameAs: n.SameAs, Visit: n.Visit, OrderedAt: p.noticedAt(e).Format(time.RFC3339Nano)}
	switch {
	case n.SameAs != "":
		return "link", r
	case n.Visit != "":
		return "discharge", r
	}
	r.OrderID, r.Cabinet, r.Drug, r.Quantity, r.By, r.Prescription = e.OrderID, e.Cabinet, e.Drug, e.Quantity, e.By, e.Prescription
	r.Kind, r.Witness, r.Of = n.Kind, n.Witness, n.Of
	return "movement", r
}

// noticedAt dates a discharge before the orders that may still be waiting.
func (p *play) noticedAt(e Event) time.Time {
	at := p.timeAt(e.AtMS).UTC().Truncate(time.Millisecond)
	if e.Notice.Visit != "" {
		return at.Add(-settlingMS * time.Millisecond)
	}
	return at
}

// notify leaves what it gets to the history.
func (p *play) notify(ctx context.Context, e Event) {
	switch n, at := e.Notice, p.noticedAt(e); {
	case n.SameAs != "":
		_, _ = p.Client.Link(ctx, e.Hospital, e.Patient, n.SameAs, at, "load")
	case n.Visit != "":
		_ = p.Client.Discharge(ctx, e.Hospital, e.Patient, n.Visit, at)
	default:
		_, _ = p.Client.Report(ctx, e.Hospital, e.OrderID, client.Movement{
			Kind: client.MovementKind(n.Kind), Patient: e.Patient, Cabinet: e.Cabinet, Drug: e.Drug, Quantity: e.Quantity, At: at, By: e.By,
			Witness: n.Witness, OrderID: n.Of, Prescription: e.Prescription,
		})
	}
}
