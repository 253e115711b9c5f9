package service

import (
	"cmp"

	"larchfield.example/unidose/internal/core/engine"
)

// versioned is a Replica that knows its cell's version of the rules. Any other is taken to be at the newest.
type versioned interface{ RulesVersion() uint32 }

// Version returns that of the rules which would admit a request now. A door goes by it, so that a
// new build refuses only what the old one did until the cell is raised.
func (s Service) Version() uint32 {
	if replica, knows := s.Replica.(versioned); knows {
		return replica.RulesVersion()
	}
	return s.App.Rules.Version()
}

// Parse is the application's, at the cell's version.
func (s Service) Parse(tenant, id string, body []byte) (request []byte, err error) {
	return s.App.At(s.Version()).Parse(tenant, id, body)
}

// Terms returns the cell's. They are empty while the Replica knows of none.
func (s Service) Terms() *engine.Terms {
	var terms *engine.Terms
	if replica, knows := s.Replica.(interface{ DoorTerms() *engine.Terms }); knows {
		terms = replica.DoorTerms()
	}
	return cmp.Or(terms, &engine.Terms{})
}
