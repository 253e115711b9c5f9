package api

import (
	"maps"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"larchfield.example/unidose/internal/core/app"
)

// A parameter is one that a route takes in its query. A route refuses every other, since a
// filter that is passed over would have its client take the wrong rows for the right ones.
// For the same reason it refuses an empty value, such as a client's unset variable makes.
type parameter struct {
	name string
	// check returns what is wrong with a value, or "". It is nil if any text will do.
	check      func(value string) (problem string)
	mayBeEmpty bool
}

func text(name string) parameter { return parameter{name: name} }

func number(name string) parameter {
	return parameter{name: name, check: func(value string) string {
		if _, err := strconv.ParseUint(value, 10, 64); err != nil {
			return "must be a whole number"
		}
		return ""
	}}
}

// count is a number from 1 up.
func count(name string, most int) parameter {
	return parameter{name: name, check: func(value string) string {
		if n, _ := strconv.ParseUint(value, 10, 64); n < 1 || n > uint64(most) {
			return "must be a whole number from 1 to " + strconv.Itoa(most)
		}
		return ""
	}}
}

func choice(name string, values ...string) parameter {
	return parameter{name: name, check: func(value string) string {
		if !slices.Contains(values, value) {
			return "must be one of: " + strings.Join(values, ", ")
		}
		return ""
	}}
}

// label is one of the systems, alone or as SYSTEM/INSTANCE.
func label(name string, systems []string) parameter {
	return parameter{name: name, check: func(value string) string {
		if system, instance, _ := strings.Cut(value, "/"); system != "" && instance != "" {
			value = system
		}
		return choice(name, systems...).check(value)
	}}
}

func flag(name string) parameter { return choice(name, "true", "false") }

// orEmpty takes an empty value for none. That suits a cursor, since a loop over pages begins with an empty one.
func orEmpty(p parameter) parameter {
	p.mayBeEmpty = true
	return p
}

// maxShownName bounds how much of a client's own text a refusal repeats.
const maxShownName = 64

// checkQuery returns an error unless the query has only those parameters, each once and well formed.
func checkQuery(rawQuery string, taken []parameter) error {
	if rawQuery == "" {
		return nil
	}
	query, err := url.ParseQuery(rawQuery)
	if err != nil {
		return &app.FieldError{Field: "query", Problem: "must be names and values, percent-encoded and joined by &"}
	}
	for _, name := range slices.Sorted(maps.Keys(query)) {
		if problem := problemOf(name, query[name], taken); problem != "" {
			return &app.FieldError{Field: name[:min(len(name), maxShownName)], Problem: problem}
		}
	}
	return nil
}

func problemOf(name string, values []string, taken []parameter) string {
	at := slices.IndexFunc(taken, func(p parameter) bool { return p.name == name })
	switch {
	case at < 0:
		return "is not a parameter of this route, which takes " + namesOf(taken)
	case len(values) > 1:
		return "may be given only once"
	case values[0] == "" && taken[at].mayBeEmpty:
		return ""
	case values[0] == "":
		return "must have a value, or be left out"
	case taken[at].check != nil:
		return taken[at].check(values[0])
	}
	return ""
}

func namesOf(parameters []parameter) string {
	if len(parameters) == 0 {
		return "none"
	}
	var names []string
	for _, p := range parameters {
		names = append(names, p.name)
	}
	return strings.Join(names, ", ")
}

// numberIn reads a parameter that checkQuery has passed as a number.
func numberIn(query url.Values, name string) uint64 {
	n, _ := strconv.ParseUint(query.Get(name), 10, 64) // An absent one is zero.
	return n
}
