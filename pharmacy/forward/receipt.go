package forward

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"strings"
)

// checkReceipt is for a response whose status is a success. A gateway's sign-in page has such a status too,
// so a 200 delivers an event only if it names the resource, in its body or in a location. The other successes may be empty.
func checkReceipt(response *http.Response, body []byte, id string) error {
	type issue struct{ Severity string }
	var resource struct {
		ResourceType, ID string
		Issue            []issue
	}
	_ = json.Unmarshal(body, &resource) // Any other body names nothing.
	if slices.ContainsFunc(resource.Issue, func(i issue) bool { return i.Severity == "error" || i.Severity == "fatal" }) {
		return refused("%d, with an OperationOutcome that has an error", response.StatusCode)
	}
	if resource.ResourceType == "MedicationDispense" && resource.ID == id {
		return nil
	}
	if len(body) > 0 && strings.Contains(response.Header.Get("Content-Type"), "html") { // A cache may give a page the location that was asked for.
		return errors.New("the receiver answered with a web page")
	}
	if response.StatusCode != http.StatusOK && len(body) == 0 {
		return nil
	}
	for _, header := range []string{"Location", "Content-Location"} {
		if location, err := url.Parse(response.Header.Get(header)); err == nil && strings.Contains("/"+location.Path+"/", "/MedicationDispense/"+id+"/") {
			return nil
		}
	}
	return errors.New("the receiver's answer names the MedicationDispense neither in its body nor in Location")
}
