package client

import (
	"context"
	"net/http"
	"net/url"
	"time"

	"larchfield.example/unidose/once/onceclient"
)

// Terms say what may be taken under a prescription.
type Terms struct {
	Patient string `json:"patient"`
	Drug    string `json:"drug"`
	// Quantity is the most for one dose.
	Quantity int       `json:"quantity"`
	Start    time.Time `json:"start"`
	End      time.Time `json:"end"`
	// AsOf is when they were written. The latest hold. To send them again, keep it the same.
	AsOf time.Time `json:"as_of"`
	// Doses must be EveryS less EarlyS seconds apart. An EveryS or a MaxDoses of zero is no limit.
	EveryS   int `json:"every_s,omitempty"`
	EarlyS   int `json:"early_s,omitempty"`
	MaxDoses int `json:"max_doses,omitempty"`
	// Visit, unless empty, is the one that they were written for: see [Client.EndVisit].
	Visit string `json:"visit,omitempty"`
}

// PrescriptionStatus says whether doses may be taken under one.
type PrescriptionStatus string

// A prescription is Active until it is given another status. Stopped is final.
const (
	Active  PrescriptionStatus = "active"
	Held    PrescriptionStatus = "held"
	Stopped PrescriptionStatus = "stopped"
)

// Prescription is one as it stands.
type Prescription struct {
	Hospital string `json:"hospital"`
	ID       string `json:"prescription"`
	// Terms are zero until some have come.
	Terms
	Status PrescriptionStatus `json:"status"`
	// These two are from the status that holds, if one has been given.
	StatusAsOf time.Time `json:"status_as_of,omitzero"`
	Why        string    `json:"why,omitempty"`
	// HeldSinceRestore is set if only a restore holds it. Terms or a status as of that time or later end that.
	HeldSinceRestore time.Time `json:"held_since_restore,omitzero"`
	// Doses counts those that have been released under it.
	Doses int `json:"doses"`
	// Unsettled says that it is held or stopped, but that a dose may yet leave: its cabinet call is out or in doubt.
	// In the answer to a change it may also say that Doses still lacks a movement.
	Unsettled bool `json:"unsettled,omitempty"`
}

// Prescribe sets a prescription's terms, unless it has later ones. It is safe to repeat. It waits as [Client.SetStatus] does.
func (c *Client) Prescribe(ctx context.Context, hospital, id string, terms Terms) (Prescription, error) {
	return c.revise(ctx, prescriptionPath(hospital, id), terms)
}

// SetStatus holds, resumes or stops a prescription, even one that has yet to arrive. It is safe to repeat. With no error,
// no dose leaves under one that it shows as held or stopped. While a cabinet call is out or in doubt, it waits until
// ctx ends, and then returns [ErrUnsettled]: the status is stored all the same.
func (c *Client) SetStatus(ctx context.Context, hospital, id string, status PrescriptionStatus, asOf time.Time, why string) (Prescription, error) {
	return c.revise(ctx, prescriptionPath(hospital, id)+"/status", map[string]any{"status": status, "as_of": asOf, "why": why})
}

func (c *Client) revise(ctx context.Context, path string, change any) (Prescription, error) {
	p, err := onceclient.PutUntil(ctx, c.generic, path, change, func(p *Prescription) bool { return !p.Unsettled })
	return p, translate(err)
}

// Prescription reads one. An unknown one is a *Problem with status 404.
func (c *Client) Prescription(ctx context.Context, hospital, id string) (p Prescription, err error) {
	err = c.Do(ctx, http.MethodGet, prescriptionPath(hospital, id), nil, &p)
	return p, err
}

func prescriptionPath(hospital, id string) string {
	return "/v1/hospitals/" + url.PathEscape(hospital) + "/prescriptions/" + url.PathEscape(id)
}
