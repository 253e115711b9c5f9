package service

import (
	"cmp"
	"context"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/engine/homes"
	"larchfield.example/unidose/internal/core/placement"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/setup/access"
	"larchfield.example/unidose/internal/sys/sleep"
)

const (
	// A request for a tenant that is between two cells is tried again every
	// holdStep, for up to maxHold. A move needs well under that.
	holdStep = 50 * time.Millisecond
	maxHold  = 3 * time.Second
)

// ElsewhereError says that the tenant belongs to another cell, and that nothing
// was admitted here.
type ElsewhereError struct {
	Cell string
	// Located says that an HTTP door has put one of that cell's replicas in the header Location.
	Located bool

	tenantWord string
}

func (e *ElsewhereError) Error() string {
	return "this " + cmp.Or(e.tenantWord, "tenant") + " belongs to cell " + e.Cell
}

// ArrivingError is ErrUnavailable for a tenant that this cell expects, and has not
// been handed. If that move was undone, only the other cell may know it.
type ArrivingError struct{ From string }

func (e *ArrivingError) Error() string { return "this tenant is on its way from cell " + e.From }

func (e *ArrivingError) Unwrap() error { return ErrUnavailable }

// hold calls ask, with what is left of wait, until it does not find the tenant
// in the middle of a move.
func hold(ctx context.Context, wait time.Duration, ask func(wait time.Duration) replica.Answer) replica.Answer {
	began := time.Now()
	for answer := ask(wait); ; answer = ask(max(0, wait-time.Since(began))) {
		if !holds(answer, time.Since(began), wait) {
			return answer
		}
		if !sleep.For(ctx, holdStep) {
			return answer
		}
	}
}

func holds(answer replica.Answer, waited, wait time.Duration) bool {
	return answer.Refusal == engine.Moving && waited < min(wait, maxHold)
}

// Placement is the founding placement with the moves since laid over it. It may be out of
// date, which costs a client a redirect.
type Placement struct {
	// Founding has the first cells or their heirs, and Tenants the cell of each tenant that is not left to the hash.
	Founding []string
	Tenants  map[string]string
}

// Placement returns where this cell knows the grant's tenants to be.
func (s Service) Placement(ctx context.Context, grant access.Grant) (where *Placement, err error) {
	err = s.Build(ctx, grant, recordBytes, func() (_ int, err error) {
		if where, err = s.readPlacement(ctx, grant); err != nil {
			return 0, err
		}
		return len(where.Tenants) * homeBytes, nil
	})
	return where, err
}

// homeBytes is about the size of a tenant's name and its cell's.
const homeBytes = 24

func (s Service) readPlacement(ctx context.Context, grant access.Grant) (*Placement, error) {
	var founding *placement.Founding
	where, heirs := &Placement{Tenants: map[string]string{}}, map[string]string{}
	err := s.read(ctx, grant, "", DefaultWait, func(e *engine.Engine, _ uint64) bool {
		founding, where.Founding = e.Founding(), []string{e.Cell()}
		for _, home := range e.Moved() {
			if cell, isRest := homes.CutRest(home.Tenant); isRest {
				heirs[cell] = home.Cell
			} else if grant.Covers(home.Tenant) {
				where.Tenants[home.Tenant] = home.Cell
			}
		}
		return true
	})
	if err != nil || founding == nil {
		return where, err
	}
	where.Founding = nil
	for _, cell := range founding.Cells {
		where.Founding = append(where.Founding, cmp.Or(heirs[cell], cell))
	}
	for _, home := range founding.Homes {
		if _, moved := where.Tenants[home.Tenant]; !moved && grant.Covers(home.Tenant) {
			where.Tenants[home.Tenant] = cmp.Or(heirs[home.Cell], home.Cell)
		}
	}
	return where, nil
}
