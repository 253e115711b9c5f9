package access

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"strings"
	"testing"
	"time"
)

func certificateBetween(from, until time.Time) (*x509.Certificate, []byte) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	template := &x509.Certificate{NotBefore: from, NotAfter: until}
	der := must(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key))
	return must(x509.ParseCertificate(der)), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})
}

func TestACertificateIsGoodOnlyBetweenItsDates(t *testing.T) {
	from := time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC)
	until := from.Add(24 * time.Hour)
	certificate, _ := certificateBetween(from, until)
	// The token has no expiry of its own, as one that a cell stored before they were given any.
	token, _ := NewToken(hospitals, "cpoe", []string{"h1"}, []Role{Submitting})
	sum := sha256.Sum256(certificate.Raw)
	token.Sha256, token.Certificate = sum[:], true
	dir, log := t.TempDir(), &fakeLog{}
	must(Record(hospitals, dir, nil, token))
	keeper := follow(t, dir, log)

	for now, want := range map[time.Time]error{
		time.UnixMilli(0):      ErrUnsure, // The replica is out of touch, and its own clock may be wrong.
		from.Add(-time.Minute): ErrUnauthorized,
		from.Add(-time.Second): nil,
		until:                  nil,
		until.Add(time.Second): ErrUnauthorized,
	} {
		log.nowMS = now.UnixMilli()
		if grant, err := keeper.CheckCertificate(certificate); !errors.Is(err, want) || grant.Has(Submitting) != (want == nil) {
			t.Errorf("at %v: got %+v, %v, want %v", now, grant, err, want)
		}
	}
}

func TestATokenEndsNoLaterThanItsCertificate(t *testing.T) {
	until := time.Now().Add(time.Hour).Truncate(time.Second)
	_, text := certificateBetween(until.Add(-2*time.Hour), until)
	endMS := until.UnixMilli()
	for askedMS, wantMS := range map[int64]int64{0: endMS, endMS + 1: endMS, endMS - 1: endMS - 1} {
		token, _ := NewToken(hospitals, "cpoe", []string{"h1"}, []Role{Submitting})
		token.ExpiresMs = askedMS
		if succeed(t, BindCertificate(token, text)); token.ExpiresMs != wantMS {
			t.Errorf("asked for %d, it expires at %d, want %d", askedMS, token.ExpiresMs, wantMS)
		}
	}

	token, _ := NewToken(hospitals, "old", []string{"h1"}, []Role{Submitting})
	_, text = certificateBetween(time.Now().Add(-2*time.Hour), time.Now().Add(-time.Hour))
	if err := BindCertificate(token, text); err == nil || !strings.Contains(err.Error(), "expired at") {
		t.Errorf("an expired certificate gave %v", err)
	}
}
