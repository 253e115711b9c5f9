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
}

// Outlook is for whoever may override the order. It goes by the formulary's reply to that order.
func (s Service) Outlook(ctx context.Context, grant once.Grant, hospital, orderID string, wait time.Duration) (*Outlook, error) {
	rejected, reader, err := s.ReviewOverride(ctx, grant, hospital, orderID)
	if err != nil {
		return nil, err
	}
	var drug listing
	if err := drug.UnmarshalJSON(rejected.Reply(formulary)); err != nil {
		return nil, err
	}
	o := rejected.Request
	recent, err := s.Doses(ctx, reader, hospital, o.patient, wait)
	if err != nil {
		return nil, err
	}
	outlook := &Outlook{DailyTotal: o.quantity, MaxDaily: drug.MaxDaily, Interacting: []Dose{}}
	interacts := slices.Concat(drug.Interacts, drug.aliases()) // As in the rules' RecentLike.
	for _, dose := range recent.Doses {
		if dose.Drug == o.chartedDrug() {
			outlook.DailyTotal += dose.Quantity
		}
		if slices.Contains(interacts, dose.Drug) {
			outlook.Interacting = append(outlook.Interacting, dose)
		}
	}
	return outlook, nil
}
