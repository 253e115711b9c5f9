// Package host is what a replica lends to an application's own doors, and what those doors
// ask of it. Package once gives it its public, typed form.
package host

import (
	"net/http"

	"larchfield.example/unidose/internal/front/httpdoor"
	"larchfield.example/unidose/internal/front/service"
	"larchfield.example/unidose/internal/setup/access"
	"larchfield.example/unidose/internal/setup/config"
)

// Host is one replica, as its doors see it.
type Host struct {
	Service service.Service
	Node    httpdoor.Node
	Keeper  *access.Keeper
	Member  config.Replica

	// The application fills in the rest, before the replica serves anybody.
	Routes   []Route
	HTTP     []HTTPDoor
	TCPDoors []TCPDoor
}

// Route is one more route of the JSON door. Its answer is sent as JSON, with status 200.
type Route struct {
	Method, Path string
	// Parameters names those of the query that Answer reads. Any other is refused.
	Parameters []string
	Answer     func(r *http.Request, grant access.Grant) (any, error)
	// Receive, if set, stands in for Answer. It may read the request's JSON.
	Receive func(r *http.Request, grant access.Grant, body func() ([]byte, error)) (any, error)
}

// Accepted is a Route's answer that is sent with status 202.
type Accepted struct{ Answer any }

// NotFoundError is a Route's 404.
type NotFoundError string

func (e NotFoundError) Error() string { return string(e) }

// HTTPDoor takes every request whose path begins with Prefix.
type HTTPDoor struct {
	Name, Prefix string
	http.Handler
}

// New returns a replica's host, once the application has said which doors it has.
func New(deployment *config.Deployment, member config.Replica, node httpdoor.Node, keeper *access.Keeper) (*Host, error) {
	h := &Host{Service: service.New(deployment.App, node), Node: node, Keeper: keeper, Member: member}
	return h, deployment.App.Doors(h)
}

// Guard returns what checks tokens for the named HTTP door.
func (h *Host) Guard(door string) httpdoor.Guard {
	return httpdoor.Guard{Door: door, Keeper: h.Keeper, Service: h.Service, Node: h.Node}
}

// Names returns those of the application's own doors.
func (h *Host) Names() (names []string) {
	for _, door := range h.HTTP {
		names = append(names, door.Name)
	}
	for _, door := range h.TCPDoors {
		names = append(names, door.Name)
	}
	return names
}
