package pharmacy

import (
	"context"
	"slices"
	"time"

	"larchfield.example/unidose/once"
)

// An Outlook is what the checks would find if a rejected order were overridden now. Its record has
// only what they found then.
type Outlook struct {
	// DailyTotal is what the dose would bring the patient's day to.
	DailyTotal int64 `json:"daily_total"`
	MaxDaily   int64 `json:"max_daily"`
	// Interacting has the patient's recent doses that it interacts with.
	Interacting []Dose `json:"interacting"`
	// TooSoonAfter has the times of its prescription's doses that it is too near, oldest first.
	TooSoonAfter []time.Time `json:"too_soon_after"`
	// Barred is a reason for which the override would be rejected, and which no override waives.
	Barred string `json:"barred,omitempty"`
	// PrescriptionIs goes with not_prescribed, as in a record's rejection.
	PrescriptionIs string `json:"prescription_is,omitempty"`
}

// Outlook is for whoever may override the order. It goes by the formulary's reply to that order.
func (s Service) Outlook(ctx context.Context, grant once.Grant, hospital, orderID string, now time.Time, wait time.Duration) (*Outlook, error) {
	rejected, reader, err := s.ReviewOverride(ctx, grant, hospital, orderID)
	if err != nil {
		return nil, err
	}
	var drug listing
	if err := drug.UnmarshalJSON(rejected.Reply(formulary)); err != nil {
		return nil, err
	}
	o := rejected.Request
	var c course
	if o.prescription != "" {
		reading, err := prescriptions.Read(ctx, s.Server, reader, once.Query{Tenant: hospital, Key: o.prescription, What: "prescription", Wait: wait})
		if err != nil {
			return nil, err
		}
		c = course{reading.Filed, reading.Tallied}
	}
	query := once.Query{Tenant: hospital, Key: o.patient, What: "doses", Wait: wait}
	recent, err := s.doses(ctx, reader, query)
	counted := recent
	if query.Less = c.early(); err == nil && query.Less > 0 {
		counted, err = s.doses(ctx, reader, query)
	}
	if err != nil {
		return nil, err
	}
	outlook := &Outlook{DailyTotal: o.quantity, MaxDaily: drug.MaxDaily, Interacting: []Dose{}, TooSoonAfter: []time.Time{}}
	if o.prescription != "" {
		outlook.addCourse(c, o, now) // The rules will go by the cell's time, and keep to the up_to that is made of this.
	}
	interacts := slices.Concat(drug.Interacts, drug.aliases()) // As in the rules' RecentLike.
	for _, dose := range counted.Doses {
		if dose.Drug == o.chartedDrug() {
			outlook.DailyTotal += dose.Quantity
		}
	}
	for _, dose := range recent.Doses {
		if slices.Contains(interacts, dose.Drug) && !c.accepts(dose.Drug) {
			outlook.Interacting = append(outlook.Interacting, dose)
		}
	}
	return outlook, nil
}

func (outlook *Outlook) addCourse(c course, o order, now time.Time) {
	for _, at := range c.dosesNear(now, c.gap()) {
		outlook.TooSoonAfter = append(outlook.TooSoonAfter, at.UTC())
	}
	slices.SortFunc(outlook.TooSoonAfter, time.Time.Compare)
	if outlook.PrescriptionIs = c.lackFor(o, now); outlook.PrescriptionIs != "" {
		outlook.Barred = "not_prescribed"
	} else if most := c.Terms.Terms.GetMaxDoses(); most > 0 && dosesIn(c.Tallied) >= most {
		outlook.Barred = "course_complete"
	}
}
