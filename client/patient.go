package client

import (
	"context"
	"net/http"
	"net/url"
	"time"

	"larchfield.example/unidose/once/onceclient"
)

// Linkage is how two ids stand. AsOf, Why and By are those of the link between just these two, or of its undoing.
type Linkage struct {
	// Linked says that they are one patient, perhaps by way of others. IDs has all of the first one's.
	Linked bool      `json:"linked"`
	IDs    []string  `json:"ids"`
	AsOf   time.Time `json:"as_of,omitzero"`
	Why    string    `json:"why,omitempty"`
	By     string    `json:"by,omitempty"`
	// Unsettled says that a dose which was checked without the change may yet leave.
	Unsettled bool `json:"unsettled,omitempty"`
}

// Link takes two ids for one patient, unless a pharmacist has unlinked them since asOf. It is safe to repeat with the
// same asOf. It waits as [Client.SetStatus] does.
func (c *Client) Link(ctx context.Context, hospital, patient, sameAs string, asOf time.Time, why string) (Linkage, error) {
	l, err := onceclient.PutUntil(ctx, c.generic, linkPath(hospital, patient, sameAs), map[string]any{"as_of": asOf, "why": why}, func(l *Linkage) bool { return !l.Unsettled })
	return l, translate(err)
}

// Unlink takes back the link between just these two ids. Only a pharmacist may. It is dated once, by this machine's
// clock, so no resend of it undoes a later link. The ids stay Linked if their link is dated later, or by way of others.
func (c *Client) Unlink(ctx context.Context, hospital, patient, sameAs, why string) (l Linkage, err error) {
	dated := url.Values{"as_of": {time.Now().UTC().Format(time.RFC3339Nano)}}
	err = c.Do(ctx, http.MethodDelete, linkPath(hospital, patient, sameAs)+"?"+dated.Encode(), map[string]string{"why": why}, &l)
	return l, err
}

// Linkage reads how two ids stand. If they are not linked, it returns a *Problem with status 404.
func (c *Client) Linkage(ctx context.Context, hospital, patient, sameAs string) (l Linkage, err error) {
	err = c.Do(ctx, http.MethodGet, linkPath(hospital, patient, sameAs), nil, &l)
	return l, err
}

// Ending says when and how a visit has ended.
type Ending struct {
	At time.Time `json:"at"`
	// Died stops every prescription that was written before At, whatever its visit and its start.
	Died bool `json:"died,omitempty"`
	// Outpatient says that the visit was no inpatient stay. It spares the prescriptions that name another, and their waiting orders.
	Outpatient bool `json:"outpatient,omitempty"`
}

// Discharge is [Client.EndVisit] for an inpatient who has left.
func (c *Client) Discharge(ctx context.Context, hospital, patient, visit string, at time.Time) error {
	return c.EndVisit(ctx, hospital, patient, visit, Ending{At: at})
}

// EndVisit stops each of the patient's prescriptions that starts before the ending, or was written for that visit before it.
// It cancels each waiting order that is dated before it, whenever those come. It is safe to repeat, and waits as [Client.SetStatus] does.
func (c *Client) EndVisit(ctx context.Context, hospital, patient, visit string, ending Ending) error {
	type discharged struct {
		Unsettled bool `json:"unsettled"`
	}
	path := patientPath(hospital, patient) + "/discharges/" + url.PathEscape(visit)
	_, err := onceclient.PutUntil(ctx, c.generic, path, ending, func(d *discharged) bool { return !d.Unsettled })
	return translate(err)
}

func patientPath(hospital, patient string) string {
	return "/v1/hospitals/" + url.PathEscape(hospital) + "/patients/" + url.PathEscape(patient)
}

func linkPath(hospital, patient, sameAs string) string {
	return patientPath(hospital, patient) + "/same-as/" + url.PathEscape(sameAs)
}
