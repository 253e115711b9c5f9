package access

import (
	"bytes"
	"context"
	"errors"
	"log"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// withSlowProvider runs a test whose keeper has just started, and whose provider takes 3 s to give the keys that it had when
// it was asked. It is down while it has none.
func withSlowProvider(t *testing.T, test func(t *testing.T, keeper *Keeper, publish func(provider))) {
	synctest.Test(t, func(t *testing.T) {
		dir, issuer := t.TempDir(), issuerOf("north", "h1")
		issuer.JWKSFile, issuer.JWKSURL = "", "https://north.example/keys"
		succeed(t, Init(hospitals, dir))
		keeper := must(Load(hospitals, dir, issuer))
		var published atomic.Pointer[provider]
		keeper.jwts.issuers[issuer.Issuer].keys.read = func(context.Context) ([]byte, error) {
			p := published.Load()
			if time.Sleep(3 * time.Second); p == nil {
				return nil, errors.New("it is down")
			}
			return p.jwks(), nil
		}
		ctx, stop := context.WithCancel(t.Context())
		var watching sync.WaitGroup
		watching.Go(func() { keeper.Watch(ctx) })
		synctest.Wait()
		test(t, keeper, func(p provider) { published.Store(&p) })
		stop()
		watching.Wait()
	})
}

func providerWithKey(id string) provider {
	p := newProvider()
	p.key.KeyID = id
	return p
}

func TestAJWTWhoseKeyHasYetToBeFetchedIsNotRefused(t *testing.T) {
	withSlowProvider(t, func(t *testing.T, keeper *Keeper, publish func(provider)) {
		// The first is published while a fetch that lacks it is under way.
		for _, id := range []string{"first", "second", ""} {
			p := providerWithKey(id)
			publish(p)
			if _, err := keeper.Check(p.sign(nil)); err != nil {
				t.Errorf("key %q: %v", id, err)
			}
		}
	})
}

func TestAJWTWithAnUnknownKeyIsRefusedOnlyOnceTheProviderHasBeenHeard(t *testing.T) {
	withSlowProvider(t, func(t *testing.T, keeper *Keeper, publish func(provider)) {
		token := providerWithKey("unknown").sign(nil)
		if _, err := keeper.Check(token); err != ErrUnsure {
			t.Errorf("with the provider down: %v", err)
		}
		publish(providerWithKey("known"))
		if _, err := keeper.Check(token); err != ErrUnauthorized {
			t.Errorf("with the provider up: %v", err)
		}
		began := time.Now()
		for name, token := range map[string]string{"the same token": token, "a false signature": providerWithKey("known").sign(nil)} {
			if _, err := keeper.Check(token); err != ErrUnauthorized || time.Since(began) != 0 {
				t.Errorf("%s: %v after %v", name, err, time.Since(began))
			}
		}
	})
}

func TestOnlyAFewRequestsWaitForAnIssuersKeys(t *testing.T) {
	withSlowProvider(t, func(t *testing.T, keeper *Keeper, _ func(provider)) {
		token := providerWithKey("unknown").sign(nil)
		var answered atomic.Int32
		var asking sync.WaitGroup
		for range maxCatchingUp + 10 {
			asking.Go(func() {
				if _, err := keeper.Check(token); err == ErrUnsure {
					answered.Add(1)
				}
			})
		}
		if synctest.Wait(); answered.Load() != 10 {
			t.Errorf("%d were told at once to send it again", answered.Load())
		}
		asking.Wait()
	})
}

func TestOnlyAKeyThatCannotVerifyIsSkippedAndThatIsLogged(t *testing.T) {
	var logged strings.Builder
	defer log.SetOutput(log.Writer())
	log.SetOutput(&logged)
	for member, skipped := range map[string]bool{
		`"x5c":["no certificate"]`: false, `"x5t":"!"`: false, `"x5t#S256":7`: false, `"x5u":"%"`: false, `"key_ops":"verify"`: false, `"use":null`: false,
		`"use":"enc"`: true, `"d":"AAAA"`: true, `"kty":"new"`: true,
	} {
		logged.Reset()
		set := must(parseKeySet("north", bytes.Replace(providerWithKey("k1").jwks(), []byte(`[{`), []byte(`[{`+member+`,`), 1)))
		if (len(set.keys) == 0) != skipped || strings.Contains(logged.String(), "issuer=north place=1 kid=k1") != skipped {
			t.Errorf("with %s there are %d keys, and the log has %q", member, len(set.keys), &logged)
		}
	}
}
