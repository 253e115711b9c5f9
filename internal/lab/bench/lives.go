package bench

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/tidwall/gjson"
	"golang.org/x/sync/errgroup"

	"larchfield.example/unidose/client"
	"larchfield.example/unidose/internal/lab/history"
)

// The usual audit takes a cell to have had one life, so it objects to each rejection that a restore forgets. This one asks only about doses.

func wasDispensed(a *history.Attempt) bool {
	return a.Op == "order" && a.HTTP == http.StatusOK && gjson.GetBytes(a.Body, "state").Str == string(client.Dispensed)
}

// resendDispensed demands that each such order of those histories has the same release as before, and is among its patient's doses.
func (r *run) resendDispensed(outer context.Context, histories ...string) (err error) {
	sending, ctx := errgroup.WithContext(outer)
	sending.SetLimit(64)
	resent := 0
	for _, path := range histories {
		err = errors.Join(err, history.Each(path, func(a *history.Attempt) {
			if was, ref := a.Request, gjson.GetBytes(a.Body, "replies.cabinet.ref").Str; wasDispensed(a) && ctx.Err() == nil {
				resent++
				sending.Go(func() error { return r.resend(ctx, was, ref) })
			}
		}))
	}
	r.figures = append(r.figures, figure("dispensed orders resent", resent))
	return errors.Join(err, sending.Wait(), outer.Err())
}

func (r *run) resend(ctx context.Context, was history.Request, ref string) error {
	ctx, cancel := context.WithTimeout(ctx, defaultPatience)
	defer cancel()
	orderedAt, _ := time.Parse(time.RFC3339, was.OrderedAt) // The player wrote it.
	record, err := r.player.Client.Place(ctx, client.Order{
		Hospital: was.Hospital, OrderID: was.OrderID, Patient: was.Patient, Cabinet: was.Cabinet, Drug: was.Drug, Quantity: was.Quantity, OrderedAt: orderedAt,
	})
	if err != nil || record.State != client.Dispensed || gjson.GetBytes(record.Replies["cabinet"], "ref").Str != ref {
		return fmt.Errorf("the resend of %s, which was released as %s, got %+v (%v)", was.OrderID, ref, record, err)
	}
	chart, err := r.player.Client.Doses(ctx, was.Hospital, was.Patient)
	if err == nil && !slices.ContainsFunc(chart.Doses, func(dose client.Dose) bool { return dose.OrderID == was.OrderID }) {
		err = fmt.Errorf("the dose of %s is forgotten", was.OrderID)
	}
	return err
}

func hashOf(object []byte, members ...string) uint64 {
	hash := xxhash.New()
	for _, name := range members {
		_, _ = hash.WriteString(gjson.GetBytes(object, name).Raw)
	}
	return hash.Sum64()
}

func orderOf(object []byte) uint64 { return hashOf(object, "hospital", "order_id") }

// releasesIn returns the orders whose doses the log shows released. It fails if the system acted twice for an order,
// or was told a daily total that is not the sum of what it had released. A run is shorter than a day.
func releasesIn(log string) (released map[uint64]bool, wrong error) {
	released, acted, totals := map[uint64]bool{}, map[uint64]bool{}, map[uint64]int64{}
	err := history.Each(log, func(a *history.Action) {
		if a.Reply == nil || wrong != nil {
			return
		}
		order := orderOf(a.Request)
		if acted[order] {
			wrong = fmt.Errorf("%s was performed for the second time", a.Call)
		}
		if acted[order] = true; !gjson.GetBytes(a.Reply, "released").Bool() {
			return
		}
		course := hashOf(a.Request, "hospital", "patient", "drug")
		released[order], totals[course] = true, totals[course]+gjson.GetBytes(a.Request, "quantity").Int()
		if told := gjson.GetBytes(a.Request, "daily_total").Int(); told != totals[course] && wrong == nil {
			wrong = fmt.Errorf("%s has a daily total of %d, and the cabinet's own is %d", a.Call, told, totals[course])
		}
	})
	return released, errors.Join(err, wrong)
}

// auditBothLives holds the action logs, every acknowledgment and the new cell's records against each other.
func (r *run) auditBothLives(ctx context.Context) error {
	r.logf("auditing both lives")
	released := map[uint64]bool{}
	for _, system := range r.deployment.Systems {
		if system.Name == "formulary" {
			continue // A lookup changes nothing, and a forgotten one is made again.
		}
		found, err := releasesIn(system.ActionLog())
		if err != nil {
			return err
		}
		for order := range found {
			released[order] = true
		}
	}
	r.figures = append(r.figures, atLeast("doses audited", len(released), 1))
	unreleased := 0
	for _, path := range r.histories {
		if err := history.Each(path, func(a *history.Attempt) {
			if wasDispensed(a) && !released[orderOf(a.Body)] {
				unreleased++
			}
		}); err != nil {
			return err
		}
	}
	for page := (client.Export{Last: 1}); page.Through < page.Last; {
		var err error
		if page, err = r.watcher.Export(ctx, r.deployment.Cells[0].Replicas[0].URL(), page.Through); err != nil {
			return err
		}
		for _, record := range page.Orders {
			if order := orderOf(record); gjson.GetBytes(record, "state").Str != string(client.Dispensed) {
				continue
			} else if released[order] {
				delete(released, order)
			} else {
				unreleased++
			}
		}
	}
	incidents, err := r.watcher.Incidents(ctx, true)
	if err == nil && len(released)+unreleased+len(incidents) > 0 {
		err = fmt.Errorf("%d released doses have no record, %d answers or records have no release, and there are %d incidents", len(released), unreleased, len(incidents))
	}
	return err
}
