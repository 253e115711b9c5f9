package pharmacytest

import (
	"errors"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/engine/docket"
	"larchfield.example/unidose/internal/core/engine/subjects"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/once"
	"larchfield.example/unidose/pharmacy"
	"larchfield.example/unidose/pharmacy/stored"
)

// PrescriptionClaim names a prescription's docket.
func PrescriptionClaim(id string) engine.Claim {
	return engine.Claim{State: docket.Mark + "prescriptions", Key: id}
}

// Revise returns the command that makes the change.
func Revise(change pharmacy.Change) (*wire.Revise, error) {
	r, err := change.Revision()
	if err != nil {
		return nil, err
	}
	encoded, err := r.Change.AppendBinary(nil)
	return &wire.Revise{
		Tenant: r.Tenant, State: PrescriptionClaim(r.Key).State, Key: r.Key, Change: encoded, DatedNs: r.Dated.UnixNano(), By: "prescriber", What: r.What, Why: r.Why,
		Subject: r.Subject, Particulars: r.Particulars, Bars: r.Bars,
	}, err
}

// ShowPrescription returns a reading as a client sees it.
func ShowPrescription(hospital, id string, reading *wire.DocketReading) (*pharmacy.Prescription, error) {
	revision := reading.Revision
	r := &once.DocketReading[stored.Prescription, stored.Course]{Revision: revision.GetNumber(), Moves: revision.GetMoves(), Position: revision.GetPosition()}
	r.Terms, r.Tally, r.Amended = &stored.Prescription{}, &stored.Course{}, make([]time.Time, len(reading.AmendedMs))
	if reading.RestoredMs != 0 {
		r.RestoredAt = time.UnixMilli(reading.RestoredMs).UTC()
	}
	for _, cut := range subjects.AllCutOffs(reading.Subject) {
		r.Subject.AllCutOffs = append(r.Subject.AllCutOffs, once.CutOff{Name: cut.Name, At: time.Unix(0, cut.AtNs), Reach: once.Reach(cut.Reach)})
	}
	r.Subject.Linked = reading.Subject.GetLinked()
	err := errors.Join(r.Terms.UnmarshalBinary(reading.Terms), r.Tally.UnmarshalBinary(reading.Tally))
	shown := pharmacy.ShowPrescription(hospital, id, r)
	shown.Unsettled = reading.Lagging || reading.Busy && shown.Status != pharmacy.Active
	return shown, err
}
