package bench

import (
	"net/http"

	"github.com/segmentio/encoding/json"

	"larchfield.example/unidose/internal/lab/history"
)

// judgeAlone adds the longest added wait that the serial rules don't explain. An
// order behind another in a lane waits for that order's outside calls, fault or
// no fault, so the max over all orders can hide what a fault costs.
func judgeAlone(r *run, result *Result) error {
	attempts, err := history.Read[history.Attempt](r.measured)
	if err != nil {
		return err
	}
	behind, counted := overlapping(attempts), inPhase(measured)
	alone, err := r.waits(r.measured, func(o history.Request) bool { return counted(o) && !behind[o.OrderID] })
	if err != nil || alone.Added == nil {
		return err
	}
	result.Groups = append(result.Groups, Group{"behind no other order in a lane", alone})
	result.add(
		figure("max ms if behind no other", alone.Added.Max),
		figure("% behind another", 100*float64(result.Waits.Orders-alone.Orders)/float64(result.Waits.Orders)))
	return nil
}

// stay is an acknowledged order, from when it was due to its first acknowledgment.
type stay struct {
	history.Request
	dueUS, endUS int64
	position     uint64
	interacts    []string
}

// lane is a bin if it has a cabinet, and a patient's drug if it has a patient.
type lane struct{ hospital, cabinet, patient, drug string }

func (s *stay) binLane() lane { return lane{hospital: s.Hospital, cabinet: s.Cabinet, drug: s.Drug} }

func (s *stay) patientLane(drug string) lane {
	return lane{hospital: s.Hospital, patient: s.Patient, drug: drug}
}

// overlapping returns the ids of the orders that were due before an order with a
// lower position was acknowledged, at the same bin, or for the same patient and
// the same or an interacting drug. An order that was never acknowledged is not
// among them, and excuses no other.
func overlapping(attempts []history.Attempt) map[string]bool {
	stays := acknowledgedStays(attempts)
	queues := map[lane][]*stay{}
	for _, s := range stays {
		for _, l := range []lane{s.binLane(), s.patientLane(s.Drug)} {
			queues[l] = append(queues[l], s)
		}
	}
	behind := map[string]bool{}
	for _, s := range stays {
		lanes := []lane{s.binLane(), s.patientLane(s.Drug)}
		for _, drug := range s.interacts {
			lanes = append(lanes, s.patientLane(drug))
		}
		for _, l := range lanes {
			for _, other := range queues[l] {
				if other.position < s.position && other.endUS > s.dueUS {
					behind[s.OrderID] = true
				}
			}
		}
	}
	return behind
}

func acknowledgedStays(attempts []history.Attempt) map[string]*stay {
	firstDueUS, stays := map[string]int64{}, map[string]*stay{}
	for _, a := range attempts {
		id := a.Request.OrderID
		if a.Op != "order" {
			continue
		}
		if dueUS, seen := firstDueUS[id]; !seen || a.DueUS < dueUS {
			firstDueUS[id] = a.DueUS
		}
		var record struct {
			Position uint64
			Replies  struct{ Formulary struct{ Interacts []string } }
		}
		if a.HTTP != http.StatusOK || json.Unmarshal(a.Body, &record) != nil {
			continue
		}
		if s := stays[id]; s == nil || a.EndUS < s.endUS {
			stays[id] = &stay{Request: a.Request, endUS: a.EndUS, position: record.Position, interacts: record.Replies.Formulary.Interacts}
		}
	}
	for id, s := range stays {
		s.dueUS = firstDueUS[id]
	}
	return stays
}
