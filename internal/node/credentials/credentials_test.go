package credentials

import (
	"encoding/pem"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"larchfield.example/unidose/internal/setup/mapping"
)

func write(t *testing.T, file, text string) string {
	if err := os.WriteFile(file, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return file
}

func authorization(t *testing.T, c *Credentials) string {
	header := http.Header{}
	if err := c.Add(t.Context(), header); err != nil {
		return err.Error()
	}
	return header.Get("Authorization")
}

func TestASecretIsReadAgainWhenItsFileChanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		file := filepath.Join(t.TempDir(), "secret")
		c := New(&mapping.Mapping{SecretHeaders: map[string]string{"Authorization": file}})
		for text, want := range map[string]string{
			"Bearer one\n": "Bearer one", "\uFEFFBearer two\r\n": "Bearer two",
			"":                   "the header Authorization: " + file + " must have one line of text",
			"Bearer three\nfour": "the header Authorization: " + file + " must have one line of text",
		} {
			write(t, file, text)
			if time.Sleep(rereadAfter); authorization(t, c) != want {
				t.Errorf("%q gives %q", text, authorization(t, c))
			}
		}
	})
}

// withProvider returns credentials whose provider numbers its tokens, and can be made to fail.
func withProvider(t *testing.T, failing *atomic.Bool) *Credentials {
	var issued atomic.Int64
	provider := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		id, secret, _ := r.BasicAuth()
		if asked := fmt.Sprint(id, secret, r.FormValue("grant_type"), r.FormValue("scope"), r.FormValue("audience")); failing.Load() || asked != "shimhunter2client_credentialsa bapi" {
			http.Error(w, `{"error":"invalid_client","error_description":"hunter2 is wrong"}`, http.StatusUnauthorized)
			return
		}
		fmt.Fprintf(w, `{"access_token":"t%d","token_type":"bearer","expires_in":3600}`, issued.Add(1))
	}))
	t.Cleanup(provider.Close)
	return New(&mapping.Mapping{OAuth2: &mapping.OAuth2{
		TokenURL: provider.URL, ClientID: "shim", Scopes: []string{"a", "b"}, Params: map[string][]string{"audience": {"api"}},
		SecretFile: write(t, filepath.Join(t.TempDir(), "secret"), "hunter2\n"),
		CA:         write(t, filepath.Join(t.TempDir(), "ca"), string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: provider.Certificate().Raw}))),
	}})
}

func TestCallsShareATokenUntilItIsRejected(t *testing.T) {
	c := withProvider(t, new(atomic.Bool))
	for _, want := range []string{"Bearer t1", "Bearer t2", "Bearer t2"} {
		var calls sync.WaitGroup
		for range 20 {
			calls.Go(func() {
				if got := authorization(t, c); got != want {
					t.Errorf("got %q, want %q", got, want)
				}
			})
		}
		calls.Wait()
		c.Rejected(http.Header{"Authorization": {"Bearer t1"}})
	}
}

func TestATokenServesUntilItExpiresWhileTheProviderFails(t *testing.T) {
	var failing atomic.Bool
	c := withProvider(t, &failing)
	authorization(t, c)
	failing.Store(true)
	c.tokens.next.Stop()
	c.tokens.renew()
	if got := authorization(t, c); got != "Bearer t1" {
		t.Errorf("after half of its life: %q", got)
	}
	c.tokens.mu.Lock()
	c.tokens.latest.expiresAt = time.Now()
	c.tokens.mu.Unlock()
	if got := authorization(t, c); !strings.Contains(got, "401") || strings.Contains(got, "hunter2") {
		t.Errorf("after its life: %q", got)
	}
}

func TestAProviderThatWantsTheSecretInTheBodyRefusesOnlyOneLogin(t *testing.T) {
	var refusals atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if w.Header().Set("Content-Type", "application/json"); r.FormValue("client_secret") == "" {
			refusals.Add(1)
			w.WriteHeader(http.StatusUnauthorized)
		}
		fmt.Fprint(w, `{"access_token":"t"}`)
	}))
	defer server.Close()
	from := &provider{OAuth2: &mapping.OAuth2{TokenURL: server.URL}, secret: secret{file: write(t, filepath.Join(t.TempDir(), "secret"), "hunter2")}}
	for range 3 {
		if _, err := from.fetch(); err != nil || refusals.Load() != 1 {
			t.Fatalf("%v, after %d refusals", err, refusals.Load())
		}
	}
}
