package fhir

import (
	"regexp"
	"strings"

	r4 "github.com/samply/golang-fhir-models/fhir-models/fhir"
)

// This file has the ways in which FHIR spells one id.

// A UUID is an identifier of uriSystem, whose value begins with uuidPrefix. An order's id has no colon.
const uriSystem, uuidPrefix = "urn:ietf:rfc:3986", "urn:uuid:"

var uuid = regexp.MustCompile(`^[[:xdigit:]]{8}(-[[:xdigit:]]{4}){3}-[[:xdigit:]]{12}$`)

// idIn returns the order's id that an identifier's value stands for.
func idIn(value string) string {
	if bare, found := strings.CutPrefix(value, uuidPrefix); found && uuid.MatchString(bare) {
		return bare
	}
	return value
}

// withID returns the identifier with idIn for its value.
func withID(identifier r4.Identifier) r4.Identifier {
	if identifier.Value != nil {
		identifier.Value = new(idIn(*identifier.Value))
	}
	return identifier
}

// valueUnder undoes idIn, if the system calls for that.
func valueUnder(system, id string) string {
	if system == uriSystem && uuid.MatchString(id) {
		return uuidPrefix + id
	}
	return id
}

// unversioned returns a reference to every version of a resource.
func unversioned(reference string) string {
	const history = "/_history/"
	if i := strings.LastIndex(reference[:max(0, len(reference)-1)], history); i >= 0 && !strings.Contains(reference[i+len(history):], "/") {
		return reference[:i]
	}
	return reference
}

// relativeTo shortens a reference that is under a hospital's base. Any replica may have given it, so its host is not compared.
func relativeTo(hospital, reference string) string {
	if _, rest, found := strings.Cut(reference, Path+hospital+"/"); found {
		reference = rest
	}
	return unversioned(reference)
}
