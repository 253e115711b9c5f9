package pharmacytest

import (
	"time"

	"larchfield.example/unidose/internal/core/engine/subjects"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/once"
	"larchfield.example/unidose/pharmacy"
)

// ChangePatient returns the command for a link's Change or Undoing, or for a discharge's Change.
func ChangePatient(c once.SubjectChange) *wire.Revise {
	revise := &wire.Revise{
		Tenant: c.Tenant, State: subjects.Table, Key: c.Key, By: "registrar", What: c.What, Why: c.Why,
		Change: wire.Marshal(&wire.SubjectChange{Other: c.Other, Undo: c.Undo, CutOff: c.CutOff, Reach: wire.CutOff_Reach(c.Reach)}),
	}
	if !c.Dated.IsZero() {
		revise.DatedNs = int64(c.Dated.Sub(time.Unix(0, 0)))
	}
	return revise
}

// Report returns the command that records the movement.
func Report(m pharmacy.Movement) (*wire.Admit, error) {
	request, err := m.Request()
	if err != nil {
		return nil, err
	}
	encoded, err := request.AppendBinary(nil)
	return &wire.Admit{Tenant: m.Hospital, Id: once.FactID(m.ID), Request: encoded}, err
}
