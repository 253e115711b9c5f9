package forward

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/url"

	"larchfield.example/unidose/once/er7"
	"larchfield.example/unidose/once/mllp"
	"larchfield.example/unidose/pharmacy"
	"larchfield.example/unidose/pharmacy/intake"
)

type hl7Receiver struct {
	Receiver
	to         *url.URL
	site       site
	vocabulary *intake.Vocabulary
	// conn is nil between a failure and the next event.
	conn net.Conn
	acks *mllp.Reader
}

func (r *hl7Receiver) send(ctx context.Context, event *pharmacy.Event) error {
	token, err := r.Token()
	if err != nil {
		return err
	}
	message, wasOpen := mllp.Append(nil, rdsOf(event, r.site, token, r.vocabulary)), r.conn != nil
	code, err := r.exchange(ctx, message, event.ID)
	if err != nil && wasOpen && ctx.Err() == nil { // Many receivers close a connection that is idle.
		code, err = r.exchange(ctx, message, event.ID)
	}
	if err != nil || code == er7.AA || code == er7.CA {
		return err
	}
	return refused("MSA-1 is %.8q", code)
}

// exchange returns the code of the ACK that names the message. It passes over any other, such as an earlier message's second.
func (r *hl7Receiver) exchange(ctx context.Context, message []byte, controlID string) (code string, err error) {
	if err := r.connect(ctx); err != nil {
		return "", err
	}
	conn := r.conn
	stop := context.AfterFunc(ctx, func() { conn.Close() })
	defer stop()
	for _, err = conn.Write(message); err == nil; {
		var text []byte
		if text, err = r.acks.Next(); err == nil {
			ack, _ := er7.Parse(text) // What is not HL7 has no segment.
			if msa := ack.All("MSA"); len(msa) > 0 && msa[0].Field(2) == controlID {
				return msa[0].Field(1), nil
			}
		}
	}
	conn.Close()
	r.conn = nil
	return "", fmt.Errorf("no ACK came with the event's id in MSA-2: %w", err)
}

func (r *hl7Receiver) connect(ctx context.Context) (err error) {
	if r.conn != nil {
		return nil
	}
	dial := new(net.Dialer).DialContext
	if r.to.Scheme == "mllps" {
		dial = (&tls.Dialer{Config: r.TLS}).DialContext
	}
	if r.conn, err = dial(ctx, "tcp", r.to.Host); err == nil {
		r.acks = mllp.NewReader(r.conn, maxAnswerBytes)
	}
	return err
}
