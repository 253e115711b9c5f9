package e2e

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"

	"larchfield.example/unidose/client"
	"larchfield.example/unidose/internal/lab/history"
	"larchfield.example/unidose/internal/setup/access"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/pharmacy"
)

// A scope says which hospitals a token needs for a route.
type scope int

const (
	public        scope = iota // no token at all
	anyToken                   // nor any role
	anyHospital                // the answer leaves out the others
	thatHospital               // the one in the path
	everyHospital              // "*"
)

type rule struct {
	scope scope
	role  access.Role
	// shows says that the answer holds a patient's data.
	shows bool
}

// cancelling stands for either of two roles.
const cancelling access.Role = "submitting or resolving"

func (r rule) admits(role access.Role) bool {
	return role == r.role || r.role == cancelling && (role == access.Submitting || role == access.Resolving)
}

const fhirCancelRoute = "PUT /fhir/{hospital}/MedicationRequest/{id}"

const orderRoute = "/v1/hospitals/{hospital}/orders/{order_id}"

var rules = map[string]rule{
	"PUT " + orderRoute:                                     {thatHospital, access.Submitting, true},
	"GET " + orderRoute:                                     {thatHospital, access.Reading, true},
	"GET /v1/hospitals/{hospital}/orders":                   {thatHospital, access.Reading, true},
	"GET /v1/hospitals/{hospital}/memory":                   {thatHospital, access.Reading, false},
	"GET /v1/hospitals/{hospital}/events":                   {thatHospital, access.Reading, true},
	"POST " + orderRoute + "/resolutions":                   {thatHospital, access.Resolving, false},
	"GET /v1/hospitals/{hospital}/patients/{patient}/doses": {thatHospital, access.Reading, true},

	cancelRoute:                        {thatHospital, cancelling, false},
	outlookRoute:                       {thatHospital, access.Resolving, false},
	overrideRoute:                      {thatHospital, access.Resolving, false},
	"POST " + orderRoute + "/evidence": {thatHospital, access.Resolving, false},
	"GET " + orderRoute + "/doubts":    {thatHospital, access.Resolving, true},
	"GET " + orderRoute + "/incidents": {thatHospital, access.Reading, true},
	"POST /v1/incidents/closures":      {thatHospital, access.Resolving, false},

	"GET " + patientRoute:                  {thatHospital, access.Reading, true},
	"PUT " + linkRoute:                     {thatHospital, cancelling, true},
	"DELETE " + linkRoute:                  {thatHospital, access.Resolving, true},
	"GET " + linkRoute:                     {thatHospital, access.Reading, true},
	"PUT " + dischargeRoute:                {thatHospital, cancelling, true},
	"GET " + dischargeRoute:                {thatHospital, access.Reading, true},
	"PUT " + movementRoute:                 {thatHospital, access.Submitting, true},
	"GET " + movementRoute:                 {thatHospital, access.Reading, true},
	"GET " + ledgerRoute:                   {thatHospital, access.Reading, true},
	"PUT " + prescriptionRoute:             {thatHospital, access.Submitting, true},
	"PUT " + prescriptionRoute + "/status": {thatHospital, cancelling, true},
	"GET " + prescriptionRoute:             {thatHospital, access.Reading, true},
	"GET " + prescriptionRoute + "/status": {thatHospital, access.Reading, true},

	"POST /v1/stream":                  {anyHospital, access.Submitting, true},
	"GET /v1/incidents":                {anyHospital, access.Resolving, true},
	"GET /v1/refusals":                 {anyHospital, access.Resolving, true},
	"GET /v1/attempts":                 {anyHospital, access.Resolving, true},
	"GET /v1/doubts":                   {anyHospital, access.Resolving, true},
	"GET /v1/export":                   {anyHospital, access.Reading, true},
	"GET /v1/placement":                {scope: anyToken},
	"GET /v1/status":                   {scope: anyToken},
	"GET /v1/settings":                 {everyHospital, access.Admin, false},
	"GET /v1/traffic":                  {everyHospital, access.Admin, false},
	"GET /v1/acts":                     {everyHospital, access.Admin, false},
	"GET /v1/keys":                     {everyHospital, access.Admin, false},
	"GET /v1/instances":                {everyHospital, access.Admin, false},
	"POST /v1/replay":                  {everyHospital, access.Admin, false},
	"POST /v1/backup":                  {everyHospital, access.Admin, true},
	"POST /v1/acts":                    {everyHospital, access.Admin, false},
	"GET /v1/tokens":                   {everyHospital, access.Admin, false},
	"GET /v1/trail":                    {thatHospital, access.Admin, true},
	"POST /v1/vouch":                   {everyHospital, access.Admin, false},
	"GET /v1/moves":                    {everyHospital, access.Admin, false},
	"GET /v1/moves/{hospital}":         {everyHospital, access.Admin, false},
	"PUT /v1/moves/{hospital}":         {everyHospital, access.Admin, false},
	"GET /v1/moves/{hospital}/records": {everyHospital, access.Admin, false},

	"GET /fhir/metadata":                           {scope: public},
	"GET /fhir/{hospital}/metadata":                {scope: public},
	"POST /fhir/{hospital}/MedicationRequest":      {thatHospital, access.Submitting, true},
	fhirCancelRoute:                                {thatHospital, cancelling, false},
	"PUT /fhir/{hospital}/MedicationRequest":       {thatHospital, cancelling, false},
	"POST /fhir/{hospital}":                        {thatHospital, access.Submitting, false},
	"GET /fhir/{hospital}/MedicationRequest":       {thatHospital, access.Reading, true},
	"GET /fhir/{hospital}/MedicationRequest/{id}":  {thatHospital, access.Reading, true},
	"GET /fhir/{hospital}/MedicationDispense":      {thatHospital, access.Reading, true},
	"GET /fhir/{hospital}/MedicationDispense/{id}": {thatHospital, access.Reading, true},

	"POST /fhir/{hospital}/MedicationDispense": {thatHospital, access.Submitting, false},
	"PUT /fhir/{hospital}/Patient/{id}":        {thatHospital, cancelling, false},
	"PUT /fhir/{hospital}/Encounter/{id}":      {thatHospital, cancelling, false},

	"POST /fhir/{hospital}/MedicationRequest/_search":  {thatHospital, access.Reading, true},
	"POST /fhir/{hospital}/MedicationDispense/_search": {thatHospital, access.Reading, true},

	"PATCH /fhir/{hospital}/MedicationRequest/{id}":  {scope: anyToken},
	"DELETE /fhir/{hospital}/MedicationRequest/{id}": {scope: anyToken},

	"GET /console/":                                  {scope: public},
	"GET /console/serving":                           {scope: public},
	"GET /console/data/cell":                         {scope: anyToken},
	"GET /console/data/refusals":                     {anyHospital, access.Resolving, true},
	"GET /console/data/orders/{hospital}":            {thatHospital, access.Reading, true},
	"GET /console/data/orders/{hospital}/{order_id}": {thatHospital, access.Reading, true},

	"GET /openapi.yaml": {scope: public},
	"GET /metrics":      {scope: public},
	"GET /healthz":      {scope: public},
	"GET /readyz":       {scope: public},
}

// A holder has a token for one role, at one hospital or at "*". One with no role
// has no valid token.
type holder struct {
	what, token, hospital string
	role                  access.Role
}

// refusal returns the status with which the holder must be refused, or 0.
func (r rule) refusal(h holder, hospital string) int {
	switch {
	case r.scope == public:
		return 0
	case h.role == "":
		return http.StatusUnauthorized
	case r.scope == anyToken:
		return 0
	case !r.admits(h.role), r.scope == everyHospital && h.hospital != "*", r.scope == thatHospital && !h.covers(hospital):
		return http.StatusForbidden
	}
	return 0
}

func (h holder) covers(hospital string) bool { return h.hospital == "*" || h.hospital == hospital }

// trustIssuer adds an identity provider for one hospital. Its tokens claim all.
func trustIssuer(t *testing.T, d *config.Deployment, hospital string) (sign func(access.Role, time.Duration) string) {
	public, private, err := ed25519.GenerateKey(rand.Reader)
	must(t, err)
	jwks, err := json.Marshal(jose.JSONWebKeySet{Keys: []jose.JSONWebKey{{Key: public}}})
	must(t, err)
	name := fmt.Sprint("idp", len(d.Issuers))
	must(t, os.WriteFile(filepath.Join(d.Dir, name+".json"), jwks, 0o600))
	d.Issuers = append(d.Issuers, config.Issuer{
		Name: name, Issuer: name, Audience: "unidose", JWKSFile: name + ".json", TenantsClaim: "hospitals",
		Tenants: []string{hospital}, Roles: []string{"ordering", "reading", "pharmacist", "admin"},
	})
	signer, err := jose.NewSigner(jose.SigningKey{Algorithm: jose.EdDSA, Key: private}, nil)
	must(t, err)
	return func(role access.Role, life time.Duration) string {
		token, err := jwt.Signed(signer).Claims(map[string]any{
			"iss": name, "aud": "unidose", "sub": "asha", "exp": time.Now().Add(life).Unix(),
			"roles": []string{role.Name(d.App)}, "hospitals": []string{"h900", "h901", "*"},
		}).Serialize()
		must(t, err)
		return token
	}
}

func issueEveryKindOfToken(t *testing.T, d *config.Deployment) []holder {
	revoked, err := access.Issue(d.App, d.Dir, "revoked", []string{"*"}, access.AllRoles())
	must(t, err)
	_, err = access.Record(d.App, d.Dir, nil, access.Revocation("revoked"))
	must(t, err)
	holders := []holder{{what: "no token"}, {what: "a guess", token: "guess"}, {what: "a revoked token", token: revoked}}
	for _, hospital := range []string{"h900", "h901", "*"} {
		sign := trustIssuer(t, d, hospital)
		holders = append(holders, holder{what: "an expired JWT", token: sign(access.Reading, -time.Hour)})
		for _, role := range access.AllRoles() {
			what := role.Name(pharmacy.Definition) + " at " + hospital
			token, err := access.Issue(d.App, d.Dir, what, []string{hospital}, []access.Role{role})
			must(t, err)
			holders = append(holders, holder{what, token, hospital, role}, holder{"a JWT for " + what, sign(role, time.Hour), hospital, role})
		}
	}
	return holders
}

// requestAbout fills in a route so that it concerns the order.
func requestAbout(route string, order history.Request) (method, path string, body []byte) {
	method, path, _ = strings.Cut(route, " ")
	path = strings.NewReplacer("{hospital}", order.Hospital, "{order_id}", order.OrderID, "{id}", order.OrderID, "{patient}", order.Patient, "{prescription}", "rx-"+order.Patient,
		"{same_as}", order.Patient+"-too", "{visit}", "v1", "{movement}", order.OrderID).Replace(path)
	switch route {
	case "PUT " + orderRoute:
		body = bodyOf(order)
	case cancelRoute, overrideRoute:
		body = []byte(`{"why":"a test"}`)
	case "PUT " + linkRoute:
		body = []byte(`{"as_of":"` + now() + `","why":"a test"}`)
	case "DELETE " + linkRoute:
		path += "?as_of=" + time.Now().UTC().Format(time.RFC3339Nano)
	case "PUT " + dischargeRoute:
		body = []byte(`{"at":"2020-01-01T00:00:00Z"}`)
	case "PUT " + movementRoute:
		body = movementOf("taken", order, "")
	case "PUT " + prescriptionRoute:
		body = fmt.Appendf(nil, `{"patient":%q,"drug":%q,"quantity":2,"start":%q,"end":%[3]q,"as_of":%[3]q}`, order.Patient, order.Drug, order.OrderedAt)
	case "PUT " + prescriptionRoute + "/status":
		body = fmt.Appendf(nil, `{"status":"active","as_of":%q,"why":"a test"}`, order.OrderedAt)
	case fhirCancelRoute:
		body = []byte(`{"resourceType":"MedicationRequest","status":"cancelled"}`)
	case "POST /v1/backup":
		body = []byte(`{}`)
	case "POST /v1/stream":
		body = lineOf(order)
	case "POST " + orderRoute + "/resolutions":
		body = []byte(`{"call":"none","void":true,"why":"a test"}`)
	case "POST " + orderRoute + "/evidence":
		body = fmt.Appendf(nil, `{"call":"a:1:%s:%s:billing:1","replies":[{"ref":"once"},{"ref":"twice"}]}`, order.Hospital, order.OrderID)
	case "POST /v1/incidents/closures":
		body = fmt.Appendf(nil, `{"call":"a:1:%s:%s:cabinet:1","why":"a test"}`, order.Hospital, order.OrderID)
	case "GET /v1/attempts":
		path += "?system=cabinet"
	case "POST /fhir/{hospital}/MedicationRequest":
		body = medicationRequestOf(order)
	case "GET /fhir/{hospital}/MedicationRequest", "GET /fhir/{hospital}/MedicationDispense",
		"POST /fhir/{hospital}/MedicationRequest/_search", "POST /fhir/{hospital}/MedicationDispense/_search":
		path += "?identifier=" + order.OrderID
	case "GET /v1/trail":
		path += "?hospital=" + order.Hospital + "&patient=" + order.Patient
	}
	return method, path, body
}

// leaveInDoubt places an order whose cabinet call stays in doubt until the
// cabinet's stand-in is resumed.
func (c *cell) leaveInDoubt(order history.Request) {
	c.t.Helper()
	must(c.t, c.Pause("standin-cabinet"))
	eventually(c.t, func() error {
		if got := c.caller.put("a1", order, "Prefer", "wait=0"); got.record().State != client.InDoubt {
			return fmt.Errorf("not in doubt: %v", got)
		}
		return nil
	})
}

func TestEachTokenIsRefusedWhereverItDoesNotBelong(t *testing.T) {
	var holders []holder
	c := startCell(t, func(d *config.Deployment) { holders = issueEveryKindOfToken(t, d) })
	// The word "secret" gives away any answer that is about these orders.
	dispensed, inDoubt := newOrder("secret1", "secret", "d0003", 1), newOrder("secret2", "secret2", "d0003", 1)
	intruder := newOrder("intruder", "intruder", "d0003", 1)
	c.caller.place("a1", dispensed)
	method, path, billedTwice := requestAbout("POST "+orderRoute+"/evidence", dispensed)
	insist(func() answer { return c.caller.send("a1", method, path, billedTwice) })
	d := c.description()
	for _, route := range []string{prescriptionRoute, linkRoute, dischargeRoute} {
		d.ask("PUT "+route, dispensed, "", 200)
	}
	c.report("a1", "taken", dispensed, "")
	c.leaveInDoubt(inDoubt)

	for route, rule := range rules {
		c.caller.send("a2", http.MethodPut, pathOf(dispensed), []byte(`{}`)) // Only the latest refusals are listed.
		if route == "GET "+linkRoute {                                       // It may have been undone.
			d.ask("PUT "+linkRoute, dispensed, "", 200)
		}
		for _, h := range holders {
			refusal, order := rule.refusal(h, "h900"), dispensed
			if refusal != 0 && rule.admits(access.Submitting) {
				order = intruder
			} else if route == "GET "+orderRoute+"/doubts" {
				order = inDoubt
			}
			method, path, body := requestAbout(route, order)
			got := insist(func() answer { return c.caller.send("a2", method, path, body, "Authorization", "Bearer "+h.token) })
			refused := got.status == http.StatusUnauthorized || got.status == http.StatusForbidden
			if refusal != 0 && got.status != refusal || refusal == 0 && (refused || got.status == 0 || got.status == http.StatusNotFound) {
				t.Errorf("%s with %s: want the refusal %d, got %v", route, h.what, refusal, got)
			}
			if want := refusal == 0 && rule.shows && h.covers("h900"); bytes.Contains(got.body, []byte("secret")) != want {
				t.Errorf("%s with %s: showing the patient's data should be %v, got %v", route, h.what, want, got)
			}
		}
	}

	wantProblem(t, "the refused order", insist(func() answer { return c.caller.get("a1", intruder) }), 404, "order")
	must(t, c.Resume("standin-cabinet"))
	c.caller.place("a1", inDoubt)
	c.auditAllAcknowledged()
	for _, who := range []string{`by="admin at *"`, "by=idp2:asha"} {
		if !strings.Contains(c.log("a2"), who) {
			t.Errorf("the log does not record the vouching %s", who)
		}
	}
}
