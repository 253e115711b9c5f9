// Package forward tells an EHR of events, as HL7 RDS^O13 messages or as FHIR MedicationDispenses.
package forward

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/url"
	"time"

	"larchfield.example/unidose/once/oncecli"
	"larchfield.example/unidose/pharmacy"
	"larchfield.example/unidose/pharmacy/intake"
	"larchfield.example/unidose/pharmacy/settings"
)

// patience is how long a receiver may take over one event.
const patience = 15 * time.Second

// A Receiver is where one hospital's events go.
type Receiver struct {
	URL, Hospital string
	TLS           *tls.Config
	// Token, if any, is read for each event, so that it can be renewed.
	Token func() (string, error)
}

// Open returns what delivers one event at a time. It connects only when there is one.
func (r Receiver) Open(tables *settings.Tables) (func(context.Context, json.RawMessage) error, error) {
	vocabularies, err := intake.Compile(tables.Vocabularies)
	if err != nil {
		return nil, err
	}
	to, err := url.Parse(r.URL)
	if err != nil || to.Hostname() == "" || to.User != nil || to.RawQuery != "" || to.Fragment != "" {
		return nil, errors.New("--to must be a URL with a host, and with no user, query or fragment")
	}
	var send func(context.Context, *pharmacy.Event) error
	switch vocabulary := vocabularies.Of(r.Hospital); {
	case (to.Scheme == "mllp" || to.Scheme == "mllps") && to.Port() != "" && len(to.Path) <= len("/"):
		send = (&hl7Receiver{Receiver: r, to: to, site: siteOf(r.Hospital, tables.Sites), vocabulary: vocabulary}).send
	case to.Scheme == "https", to.Scheme == "http" && net.ParseIP(to.Hostname()).IsLoopback():
		send = newFHIRReceiver(r, to, tables.FHIR, vocabulary).send
	default:
		return nil, errors.New("--to must be mllp://HOST:PORT, mllps://HOST:PORT, or the https:// base of a FHIR server")
	}
	return func(ctx context.Context, shown json.RawMessage) error {
		var event pharmacy.Event
		if err := json.Unmarshal(shown, &event); err != nil {
			return refused("%v", err)
		}
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		return send(ctx, &event)
	}, nil
}

func refused(format string, args ...any) error {
	return fmt.Errorf("%w: %s", oncecli.ErrRefused, fmt.Sprintf(format, args...))
}
