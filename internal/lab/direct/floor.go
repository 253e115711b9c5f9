package direct

import (
	"context"
	"sync"

	"github.com/segmentio/encoding/json"
	"golang.org/x/sync/errgroup"

	"larchfield.example/unidose/client"
)

// Floor runs orders in this process. It forgets nothing, so it is for short runs.
type Floor struct {
	systems Systems

	mu     sync.Mutex
	charts map[[2]string]*Chart
	orders map[[2]string]func() ([]byte, error)
}

// NewFloor returns a floor that has seen no order.
func NewFloor(systems Systems) *Floor {
	return &Floor{systems: systems, charts: map[[2]string]*Chart{}, orders: map[[2]string]func() ([]byte, error){}}
}

// Place returns the order's record as JSON. A resend shares the first's outcome.
func (f *Floor) Place(ctx context.Context, order client.Order) ([]byte, error) {
	key := [2]string{order.Hospital, order.OrderID}
	f.mu.Lock()
	outcome := f.orders[key]
	if outcome == nil {
		outcome = sync.OnceValues(func() ([]byte, error) {
			record, err := Take(floorRuntime{f, ctx}, order)
			if err != nil {
				return nil, err
			}
			return json.Marshal(record)
		})
		f.orders[key] = outcome
	}
	f.mu.Unlock()
	return outcome()
}

type floorRuntime struct {
	*Floor
	ctx context.Context
}

func (r floorRuntime) Perform(calls ...Call) ([][]byte, error) {
	replies := make([][]byte, len(calls))
	var calling errgroup.Group
	for i, call := range calls {
		calling.Go(func() (err error) {
			replies[i], err = r.systems.Perform(r.ctx, call)
			return err
		})
	}
	return replies, calling.Wait()
}

func (r floorRuntime) Reserve(dose Dose) (Ruling, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	key := [2]string{dose.Hospital, dose.Patient}
	if r.charts[key] == nil {
		r.charts[key] = new(Chart)
	}
	return r.charts[key].Reserve(dose), nil
}

func (r floorRuntime) Cancel(dose Dose) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.charts[[2]string{dose.Hospital, dose.Patient}].Cancel(dose)
	return nil
}
