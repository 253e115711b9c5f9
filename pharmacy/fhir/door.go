// Package fhir is the FHIR R4 front door. A MedicationRequest becomes an order,
// and an order's record is shown as a MedicationRequest and a MedicationDispense.
// Nothing is stored here. journal/fhir.md gives the reasons for the mapping.
package fhir

import (
	"encoding/json"
	"errors"
	"net/http"
	"strings"

	r4 "github.com/samply/golang-fhir-models/fhir-models/fhir"

	"larchfield.example/unidose/internal/front/httpdoor"
	"larchfield.example/unidose/internal/front/service"
	"larchfield.example/unidose/internal/node/trail"
	"larchfield.example/unidose/internal/setup/access"
	"larchfield.example/unidose/pharmacy/intake"
	"larchfield.example/unidose/pharmacy/settings"
)

// Path is the root of this door. A hospital's FHIR base is Path and its id.
const Path = "/fhir/"

const mediaType = "application/fhir+json"

type door struct {
	node         httpdoor.Node
	service      service.Service
	tokens       httpdoor.Guard
	settings     settings.FHIR
	vocabularies intake.Vocabularies
}

// New returns the handler of every path under Path.
func New(node httpdoor.Node, keeper *access.Keeper) http.Handler {
	tables := node.Deployment().Sections.(*settings.Tables)
	d := &door{node: node, service: service.Service{Replica: node}, settings: tables.FHIR}
	d.vocabularies, _ = intake.Compile(tables.Vocabularies) // Loading the configuration has checked them.
	d.tokens = httpdoor.Guard{Door: trail.FHIR, Keeper: keeper, Service: d.service}
	mux := http.NewServeMux()
	// Clients read these to learn how to log in, so they need no token.
	mux.HandleFunc("GET /fhir/metadata", serveCapabilities)
	mux.HandleFunc("GET /fhir/{hospital}/metadata", serveCapabilities)
	mux.Handle("POST /fhir/{hospital}/MedicationRequest", d.guard(d.create))
	mux.Handle("GET /fhir/{hospital}/MedicationRequest", d.guard(d.search(requests)))
	mux.Handle("GET /fhir/{hospital}/MedicationRequest/{id}", d.guard(d.read(requests)))
	mux.Handle("GET /fhir/{hospital}/MedicationDispense", d.guard(d.search(dispenses)))
	mux.Handle("GET /fhir/{hospital}/MedicationDispense/{id}", d.guard(d.read(dispenses)))
	unsupported := d.guard(func(http.ResponseWriter, *http.Request, access.Grant) error { return errNoRoute })
	mux.Handle("/", unsupported)
	return httpdoor.CleanPaths(mux, unsupported)
}

func (d *door) guard(handle httpdoor.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		err := d.tokens.Serve(w, r, func(w http.ResponseWriter, r *http.Request, grant access.Grant) error {
			if !takesJSON(r) {
				return errNotAcceptable
			}
			return handle(w, r, grant)
		})
		if err != nil {
			writeError(w, d.redirect(w, r, err))
		}
	}
}

// redirect turns another cell's hospital into a 307 to any replica of that cell,
// and leaves every other error as it is.
func (d *door) redirect(w http.ResponseWriter, r *http.Request, err error) error {
	elsewhere, ok := errors.AsType[*service.ElsewhereError](err)
	if !ok {
		return err
	}
	if !httpdoor.PointTo(w, r, d.node, elsewhere.Cell) {
		return refuse(http.StatusServiceUnavailable, r4.IssueTypeTransient, elsewhere.Error()+", which this replica's configuration lacks")
	}
	return refuse(http.StatusTemporaryRedirect, r4.IssueTypeTransient, elsewhere.Error())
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
	httpdoor.Write(w, status, mediaType+"; charset=utf-8", body)
	return nil
}
