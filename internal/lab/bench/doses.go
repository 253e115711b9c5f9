package bench

import (
	"errors"
	"math"
	"net/http"
	"slices"

	"larchfield.example/unidose/internal/lab/history"
	"larchfield.example/unidose/internal/lab/load"
)

// lateMS is more than an order waits in a lane when all is calm.
const lateMS = 1000

// action is what the figures need of a line in any action log.
type action struct {
	Request struct {
		OrderID string `json:"order_id"`
	}
	Reply struct {
		PriceCents int `json:"price_cents"`
		Released   bool
	}
	AtUS      int64   `json:"at_us"`
	LatencyMS float64 `json:"latency_ms"`
}

// A dose is the course of one order, as the outside systems saw it. A time of 0 is never.
type dose struct {
	dueUS, cabinetUS, billingUS    int64
	formularyMS                    float64
	acknowledged, priced, released bool
}

// delayMS is the time from when the order was due to the cabinet's call, less the formulary's.
// It is infinite if the cabinet was never called, unless that is because the order was rejected.
func (d *dose) delayMS() (delay float64, counts bool) {
	if d.cabinetUS == 0 {
		return math.Inf(1), !d.acknowledged
	}
	return float64(d.cabinetUS-d.dueUS)/1000 - d.formularyMS, true
}

// readDoses streams its files, which a long outage makes large. A run's ids are unique across hospitals.
func readDoses(historyPath string, logs map[string][]string) (map[string]*dose, error) {
	doses, counted := map[string]*dose{}, inPhase(measured)
	err := history.Each(historyPath, func(a *history.Attempt) {
		if a.Op != "order" || !counted(a.Request) {
			return
		}
		d := doses[a.Request.OrderID]
		if d == nil {
			d = &dose{dueUS: a.DueUS}
			doses[a.Request.OrderID] = d
		}
		d.dueUS, d.acknowledged = min(d.dueUS, a.DueUS), d.acknowledged || a.HTTP == http.StatusOK
	})
	read := func(system string, note func(*dose, *action)) (err error) {
		for _, path := range logs[system] {
			err = errors.Join(err, history.Each(path, func(a *action) {
				if d := doses[a.Request.OrderID]; d != nil {
					note(d, a)
				}
			}))
		}
		return err
	}
	return doses, errors.Join(err,
		read("formulary", func(d *dose, a *action) { d.formularyMS, d.priced = a.LatencyMS, a.Reply.PriceCents > 0 }),
		read("cabinet", func(d *dose, a *action) { d.cabinetUS, d.released = a.AtUS, a.Reply.Released }),
		read("billing", func(d *dose, a *action) { d.billingUS = a.AtUS }))
}

// judgeDoses says how late the doses were while billing was away, and how soon after its
// return it had heard of those that were ordered before then.
func judgeDoses(r *run, result *Result) error {
	doses, err := readDoses(r.measured, load.ActionLogs(r.deployment))
	if err != nil {
		return err
	}
	result.add(doseFigures(doses, r.strike.healed.UnixMicro())...)
	return nil
}

func doseFigures(doses map[string]*dose, returnUS int64) []Figure {
	delays, late, unbilled, lastBillUS := []float64{0}, 0, 0, returnUS
	for _, d := range doses {
		if delay, counts := d.delayMS(); counts {
			if delays = append(delays, delay); delay > lateMS {
				late++
			}
		}
		if d.priced && d.released && d.dueUS < returnUS {
			if lastBillUS = max(lastBillUS, d.billingUS); d.billingUS == 0 {
				unbilled++
			}
		}
	}
	slices.Sort(delays)
	return []Figure{
		atMost("doses over 1 s late", late, 0),
		figure("dose delay p99 ms", delays[len(delays)*99/100]),
		figure("dose delay max ms", delays[len(delays)-1]),
		figure("last owed bill after s", float64(lastBillUS-returnUS)/1e6),
		figure("never billed", unbilled),
	}
}
