package once

import (
	"net/http"
	"regexp"

	"larchfield.example/unidose/internal/front/host"
)

// Accepted is an answer of a route that the JSON door sends with status 202: what was asked is stored, and not finished.
type Accepted = host.Accepted

// NotFound returns the error with which a route answers 404, in those words.
func NotFound(detail string) error { return host.NotFoundError(detail) }

var wildcard = regexp.MustCompile(`\{(\w+)\}`)

// Receive is [Server.Route] for a request with a JSON body. Once it has checked the grant, answer calls read with a
// pointer to a struct. That takes the body as the default of [App.Parse] does, and lets it repeat the path's wildcards.
// A refusal is counted and listed as that of a task is.
func (s *Server[R]) Receive(pattern string, answer func(r *http.Request, grant Grant, read func(into any) error) (any, error), parameters ...string) {
	s.Route(pattern, nil, parameters...)
	wildcards := wildcard.FindAllStringSubmatch(pattern, -1)
	s.host.Routes[len(s.host.Routes)-1].Receive = func(r *http.Request, grant Grant, body func() ([]byte, error)) (any, error) {
		return answer(r, grant, func(into any) error {
			text, err := body()
			if err != nil {
				return err
			}
			inPath := map[string]string{}
			for _, name := range wildcards {
				inPath[name[1]] = r.PathValue(name[1])
			}
			return checker{}.parse(text, inPath, into)
		})
	}
}
