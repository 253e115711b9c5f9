// Package doors puts the pharmacy together: its rules, and the ways in that it has beyond
// the library's JSON door.
package doors

import (
	"embed"
	"io/fs"
	"net/http"
	"time"

	"larchfield.example/unidose/once"
	"larchfield.example/unidose/pharmacy"
	"larchfield.example/unidose/pharmacy/fhir"
	"larchfield.example/unidose/pharmacy/hl7"
	"larchfield.example/unidose/pharmacy/intake"
	"larchfield.example/unidose/pharmacy/settings"
)

var (
	//go:embed openapi.yaml
	openAPI []byte
	//go:embed console
	embedded embed.FS
)

// App returns the whole application.
func App() *once.App[pharmacy.Request] {
	app := *pharmacy.App
	app.Doors, app.OpenAPI = open, openAPI
	app.Console, _ = fs.Sub(embedded, "console") // The name is a valid one.
	return &app
}

func open(server *once.Server[pharmacy.Request]) error {
	service := pharmacy.Service{Server: server}
	server.Route("GET /v1/hospitals/{hospital}/patients/{patient}/doses", func(r *http.Request, grant once.Grant) (any, error) {
		return service.Doses(r.Context(), grant, r.PathValue("hospital"), r.PathValue("patient"), once.PreferredWait(r))
	})
	server.Route("GET /v1/hospitals/{hospital}/orders/{order_id}/override", func(r *http.Request, grant once.Grant) (any, error) {
		return service.Outlook(r.Context(), grant, r.PathValue("hospital"), r.PathValue("order_id"), time.Now(), once.PreferredWait(r))
	})
	routePrescriptions(service)
	routePatients(service)
	routeMovements(service)

	tables := settings.Sections.Of(server)
	vocabularies, err := intake.Compile(tables.Vocabularies)
	if err != nil {
		return err
	}
	server.OpenHTTP(fhir.New(service, tables, vocabularies))
	door, err := hl7.New(service, tables)
	if err != nil {
		return err
	}
	server.OpenTCP(door.TCP())
	return nil
}
