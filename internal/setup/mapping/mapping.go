// Package mapping reads the file that says how an application's calls are put to a vendor's REST API, and how
// its responses are read. It opens no socket and reads no secret. See docs/integration/rest.md.
package mapping

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/sys/textfile"
)

// Mapping is a file that has been checked. It never changes.
type Mapping struct {
	// SecretHeaders has the file of each header whose value is a secret.
	SecretHeaders map[string]string
	// OAuth2 may be nil.
	OAuth2 *OAuth2
	// KeyKept, unless zero, is for how long the vendor performs a call only once under its key.
	KeyKept time.Duration
	// Wording differs between two mappings that could word a call differently.
	Wording string
	// Warnings are about what is allowed, and may hinder a call or a restore.
	Warnings []string
	// Unsent has the fields that a restore needs, and that one of the calls leaves out.
	Unsent []string
	// UnsentMark, unless empty, is a field that marks a fact's request, and that one of the calls leaves out.
	UnsentMark string

	keyHeader string
	headers   map[string]template
	// calls and lookups are by the call's name.
	calls, lookups map[string]*exchange
	// These have the file's calls to other systems too.
	everyCall, everyLookup map[string]*exchange
	// echo is nil if each call has a connection of its own.
	echo *echo
}

// OAuth2 says how to get a token with the client credentials grant.
type OAuth2 struct {
	TokenURL, ClientID, SecretFile string
	// CA, if set, is a PEM file of the authorities to trust for TokenURL.
	CA     string
	Scopes []string
	Params map[string][]string
}

// An exchange is one kind of request, and the responses that mean something.
type exchange struct {
	method string
	path   template
	// body is nil, or a tree whose texts are templates.
	body         any
	notPerformed []int
	replies      []reply
	// unsentMarks has the fields that mark a fact's request, and that this leaves out.
	unsentMarks []string
	// byTask marks a lookup that goes by its task's id. acrossTenants is its fault if it names no tenant either,
	// and acrossSystems what to say if it could find another system's call.
	byTask                       bool
	acrossTenants, acrossSystems error
}

type reply struct {
	line     int
	statuses []int
	when     []condition
	// compared has the fields of the request that when names.
	compared []string
	// fields is a tree whose texts are templates or pointers.
	fields map[string]any
}

type condition struct {
	at     pointer
	equals any
}

// Load reads a system's mapping, and checks it against the application's calls. An error names each line at fault.
func Load(application *app.Definition, system *config.System) (*Mapping, error) {
	text, err := textfile.Read(system.Mapping)
	if err != nil {
		return nil, fmt.Errorf("system %s: mapping: %w", system.Label(), err)
	}
	r := reader{app: application, system: system.Name, dir: filepath.Dir(system.Mapping), source: source{file: system.Mapping}}
	return r.read(text)
}

// Check loads each mapping of a deployment, and reports the faults of them all. It only warns of one that is missing, since only its shims' machines need it.
func Check(d *config.Deployment) (warnings []string, faults error) {
	loaded := map[[2]string]*Mapping{}
	for i := range d.Systems {
		system := &d.Systems[i]
		if system.Mapping == "" {
			continue
		}
		use := [2]string{system.Name, system.Mapping}
		if _, tried := loaded[use]; !tried {
			switch m, err := Load(d.App, system); {
			case errors.Is(err, fs.ErrNotExist):
				loaded[use] = &Mapping{}
				warnings = append(warnings, fmt.Sprintf("%v: its shim can't start without it", err))
			case err != nil:
				loaded[use], faults = nil, errors.Join(faults, err)
			default:
				loaded[use], warnings = m, append(warnings, m.Warnings...)
			}
		}
		if m := loaded[use]; m != nil {
			faults = errors.Join(faults, m.Suits(d, system))
		}
	}
	return warnings, faults
}

// Lookups returns the names of the calls that can be looked up.
func (m *Mapping) Lookups() []string { return slices.Sorted(maps.Keys(m.lookups)) }

func (m *Mapping) exchangeOf(call string, lookup bool) (*exchange, error) {
	exchanges := m.calls
	if lookup {
		exchanges = m.lookups
	}
	if x := exchanges[callid.Name(call)]; x != nil {
		return x, nil
	}
	return nil, fmt.Errorf("the mapping has no such request for %s", callid.Name(call))
}
