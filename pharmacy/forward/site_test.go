package forward_test

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"larchfield.example/unidose/pharmacy/forward"
	"larchfield.example/unidose/pharmacy/settings"
)

func TestAnOrderIsNamedInTheFieldThatItsSiteNamesItIn(t *testing.T) {
	const event = `{"kind":"released","namespace":"RX^1.2^ISO","prescription":"rx","override":"o1~1",` + order + `}`
	for path, wanted := range map[string][]string{
		"ORC-2": {`\rORC|RE|o1^RX^1.2^ISO|o1\R\1||CM|||rx|`},
		"ORC-3": {`\rORC|RE||o1^RX^1.2^ISO||CM|||^rx|`, `\rNTE|1||override o1\R\1`},
		"ZOR-1": {`\rORC|RE||||CM|||rx|`, `|||o1\r`},
	} {
		for _, site := range []settings.Site{{Facility: "h1"}, {Facility: "*"}, {Facility: "North", Hospital: "h1"}} {
			url, messages := acking(t, "MSA|AA|E1")
			site.Fields = map[string][]string{"order_id": {path}}
			receiver := forward.Receiver{URL: url, Hospital: "h1", Token: func() (string, error) { return "", nil }}
			deliver, err := receiver.Open(&settings.Tables{Sites: []settings.Site{{Facility: "h2"}, site}})
			if err == nil {
				err = deliver(t.Context(), json.RawMessage(event))
			}
			if err != nil {
				t.Fatal(err)
			}
			got := strings.ReplaceAll(<-messages, "\r", `\r`)
			for _, want := range wanted {
				if !strings.Contains(got, want) {
					t.Errorf("with %+v, %s lacks %s", site, got, want)
				}
			}
		}
	}
}

func TestAnOrderIsNamedByItsWholeIdentifier(t *testing.T) {
	const id = "0c287d32-01e3-4d87-9953-9fcc9404eb21"
	resources := make(chan []byte, 1)
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		resources <- body
	}))
	defer server.Close()
	for namespace, want := range map[string]string{
		"urn:ietf:rfc:3986": `{"system":"urn:ietf:rfc:3986","value":"urn:uuid:` + id + `"}`, "CPOE": `{"value":"` + id + `"}`,
	} {
		verdict(t, server.URL, strings.Replace(released, `"o1"`, `"`+id+`","namespace":"`+namespace+`"`, 1))
		if got := <-resources; !strings.Contains(string(got), `"type":"MedicationRequest","identifier":`+want) {
			t.Errorf("under %s it is %s", namespace, got)
		}
	}
}
