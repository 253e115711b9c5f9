// Package fhir is the FHIR R4 front door. A MedicationRequest becomes an order,
// and an order's record is shown as a MedicationRequest and a MedicationDispense.
// Nothing is stored here. journal/fhir.md gives the reasons for the mapping.
package fhir

import (
	"encoding/json"
	"errors"
	"math/rand/v2"
	"net/http"
	"path"
	"strings"

	r4 "github.com/samply/golang-fhir-models/fhir-models/fhir"

	"unidose/internal/access"
	"unidose/internal/config"
	"unidose/internal/desk"
)

// Path is the root of this door. A hospital's FHIR base is Path and its id.
const Path = "/fhir/"

const mediaType = "application/fhir+json"

// Node is the replica that serves the door.
type Node interface {
	desk.Replica
	// Deployment is the configuration as it is now, with any cells added since the start.
	Deployment() *config.Deployment
}

type door struct {
	node     Node
	desk     desk.Desk
	keeper   *access.Keeper
	settings config.FHIR
}

// A handler is given a caller who has shown a token. It writes only a success.
type handler func(w http.ResponseWriter, r *http.Request, grant access.Grant) error

// New returns the handler of every path under Path.
func New(node Node, keeper *access.Keeper) http.Handler {
	d := &door{node: node, desk: desk.Desk{Replica: node}, keeper: keeper, settings: node.Deployment().FHIR}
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
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// The mux would redirect these, to what might be another hospital.
		if escaped := r.URL.EscapedPath(); path.Clean(escaped) != escaped {
			unsupported.ServeHTTP(w, r)
			return
		}
		mux.ServeHTTP(w, r)
	})
}

func (d *door) guard(handle handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
		grant, known := d.keeper.Check(token)
		var err error
		switch {
		case !known || !strings.EqualFold(scheme, "Bearer"):
			w.Header().Set("WWW-Authenticate", "Bearer")
			err = errUnauthorized
		case !takesJSON(r):
			err = errNotAcceptable
		default:
			err = handle(w, r, grant)
		}
		if err != nil {
			writeError(w, d.redirect(w, r, err))
		}
	}
}

// redirect turns another cell's hospital into a 307 to any replica of that cell,
// and leaves every other error as it is.
func (d *door) redirect(w http.ResponseWriter, r *http.Request, err error) error {
	elsewhere, ok := errors.AsType[*desk.ElsewhereError](err)
	if !ok {
		return err
	}
	cell, unknown := d.node.Deployment().Cell(elsewhere.Cell)
	if unknown != nil {
		return refuse(http.StatusServiceUnavailable, r4.IssueTypeTransient, elsewhere.Error()+", which this replica's configuration lacks")
	}
	w.Header().Set("Location", cell.Replicas[rand.IntN(len(cell.Replicas))].URL()+r.URL.RequestURI())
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
	w.Header().Set("Content-Type", mediaType+"; charset=utf-8")
	w.Header().Set("Cache-Control", "no-store")
	w.WriteHeader(status)
	_, _ = w.Write(append(body, '\n')) // A client that has gone will ask again.
	return nil
}
