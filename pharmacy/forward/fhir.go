package forward

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"

	"larchfield.example/unidose/pharmacy"
	"larchfield.example/unidose/pharmacy/fhir"
	"larchfield.example/unidose/pharmacy/intake"
	"larchfield.example/unidose/pharmacy/settings"
)

const (
	fhirJSON       = "application/fhir+json"
	maxAnswerBytes = 1 << 20
)

type fhirReceiver struct {
	Receiver
	base       *url.URL
	web        *http.Client
	settings   settings.FHIR
	vocabulary *intake.Vocabulary
}

func newFHIRReceiver(r Receiver, base *url.URL, settings settings.FHIR, vocabulary *intake.Vocabulary) *fhirReceiver {
	// Over HTTP/2 a timeout would end only its stream, and a dead connection would be used again.
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	web := &http.Client{
		Transport: &http.Transport{TLSClientConfig: r.TLS, Proxy: http.ProxyFromEnvironment, Protocols: &protocols},
		// A redirect may turn the PUT into a GET, whose 200 would pass for the event's.
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	return &fhirReceiver{r, base, web, settings, vocabulary}
}

// send puts the resource under the event's id, so a repeat changes nothing.
func (r *fhirReceiver) send(ctx context.Context, event *pharmacy.Event) error {
	resource, err := fhir.DispenseOf(event, r.settings, r.vocabulary)
	if err != nil {
		return refused("%v", err)
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPut, r.base.JoinPath("MedicationDispense", event.ID).String(), bytes.NewReader(resource))
	if err != nil {
		return err
	}
	request.Header = http.Header{"Content-Type": {fhirJSON}, "Accept": {fhirJSON}, "Prefer": {"return=representation"}}
	if token, err := r.Token(); err != nil {
		return err
	} else if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := r.web.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxAnswerBytes)) // It may name a patient, so it is not logged.
	if err != nil {
		return err
	}
	switch status := response.StatusCode; status {
	case http.StatusOK, http.StatusCreated, http.StatusAccepted, http.StatusNoContent:
		return checkReceipt(response, body, event.ID)
	case http.StatusUnauthorized, http.StatusRequestTimeout, http.StatusTooManyRequests,
		http.StatusBadGateway, http.StatusServiceUnavailable, http.StatusGatewayTimeout:
		return fmt.Errorf("the receiver answered %d", status) // Any other event would fare alike.
	default:
		return refused("%d", status)
	}
}
