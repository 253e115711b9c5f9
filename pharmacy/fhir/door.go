// Package fhir is the FHIR R4 front door. A MedicationRequest becomes an order,
// and an order's record is shown as a MedicationRequest and a MedicationDispense.
// Nothing is stored here. journal/fhir.md gives the reasons for the mapping.
package fhir

import (
	"cmp"
	"encoding/json"
	"net/http"
	"strings"
	"sync"

	"larchfield.example/unidose/once"
	"larchfield.example/unidose/pharmacy"
	"larchfield.example/unidose/pharmacy/intake"
	"larchfield.example/unidose/pharmacy/settings"
)

// Path is the root of this door. A hospital's FHIR base is Path and its id.
const Path = "/fhir/"

const mediaType = "application/fhir+json"

type door struct {
	service      pharmacy.Service
	tables       *settings.Tables
	vocabularies intake.Vocabularies
	// ownKeys is the file's text. It counts only while this replica knows of none that the cell has.
	ownKeys string
	// keys has the *settings.Keys of each text that the cell has gone by.
	keys sync.Map
}

// New returns the door, for once.Server.OpenHTTP.
func New(service pharmacy.Service, tables *settings.Tables, vocabularies intake.Vocabularies) once.HTTPDoor {
	d := &door{service: service, tables: tables, vocabularies: vocabularies, ownKeys: tables.Namings()}
	return once.HTTPDoor{
		Name: doorName, Prefix: Path, Refuse: writeError, About: d.about,
		// Clients read these to learn how to log in, so they need no token.
		Public: map[string]http.HandlerFunc{
			"GET /fhir/metadata":            serveCapabilities,
			"GET /fhir/{hospital}/metadata": serveCapabilities,
		},
		Routes: map[string]once.Handler{
			"POST /fhir/{hospital}":                            d.notingRefusals(d.refuseBatch),
			"POST /fhir/{hospital}/MedicationRequest":          d.notingRefusals(d.create),
			"PUT /fhir/{hospital}/MedicationRequest":           d.notingRefusals(d.update),
			"PUT /fhir/{hospital}/MedicationRequest/{id}":      d.notingRefusals(d.update),
			"POST /fhir/{hospital}/MedicationDispense":         d.notingRefusals(d.notify("MedicationDispense", service.MaySubmit)),
			"PUT /fhir/{hospital}/Patient/{id}":                d.notingRefusals(d.notify("Patient", service.MayTellOfPatients)),
			"PUT /fhir/{hospital}/Encounter/{id}":              d.notingRefusals(d.notify("Encounter", service.MayTellOfPatients)),
			"PATCH /fhir/{hospital}/MedicationRequest/{id}":    refuseMethod,
			"DELETE /fhir/{hospital}/MedicationRequest/{id}":   refuseMethod,
			"GET /fhir/{hospital}/MedicationRequest":           inJSON(d.search(requests)),
			"POST /fhir/{hospital}/MedicationRequest/_search":  inJSON(d.search(requests)),
			"POST /fhir/{hospital}/MedicationDispense/_search": inJSON(d.search(dispenses)),
			"GET /fhir/{hospital}/MedicationRequest/{id}":      inJSON(d.read(requests)),
			"GET /fhir/{hospital}/MedicationDispense":          inJSON(d.search(dispenses)),
			"GET /fhir/{hospital}/MedicationDispense/{id}":     inJSON(d.read(dispenses)),
		},
	}
}

func inJSON(handle once.Handler) once.Handler {
	return func(w http.ResponseWriter, r *http.Request, grant once.Grant) error {
		if !takesJSON(r) {
			return errNotAcceptable
		}
		return handle(w, r, grant)
	}
}

// about tells the trail which hospital, patient and order a refused request named.
func (d *door) about(r *http.Request) once.About {
	query := r.URL.Query()
	about := once.About{Tenant: r.PathValue("hospital"), ID: orderID(r.PathValue("id"))}
	for _, by := range dispenses.searchBy { // These include a request's.
		if named := by.id(query.Get(by.name)); !by.ofPatient {
			about.ID = cmp.Or(about.ID, named)
		} else if d.vocabularies.Of(about.Tenant).OwnsPatientIDs() {
			about.Subject = cmp.Or(about.Subject, named)
		}
	}
	return about
}

func takesJSON(r *http.Request) bool {
	wanted := r.URL.Query().Get("_format")
	if wanted == "" {
		wanted = strings.Join(r.Header.Values("Accept"), ",")
	}
	return wanted == "" || strings.Contains(wanted, "json") || strings.Contains(wanted, "/*")
}

// baseURL is the hospital's FHIR base, as the client reached it.
func baseURL(r *http.Request) string { return "https://" + r.Host + Path + r.PathValue("hospital") }

func write(w http.ResponseWriter, status int, resource any) error {
	body, err := json.Marshal(resource)
	if err != nil {
		return err
	}
	once.Respond(w, status, mediaType+"; charset=utf-8", body)
	return nil
}
