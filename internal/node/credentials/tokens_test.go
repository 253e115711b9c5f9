package credentials

import (
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/oauth2"

	"larchfield.example/unidose/internal/setup/mapping"
)

// issuing returns credentials whose provider is told the time since they were made. No text stands for its failure.
func issuing(issue func(time.Duration) (text string, life time.Duration)) *Credentials {
	c, began := New(&mapping.Mapping{OAuth2: &mapping.OAuth2{}}), time.Now()
	c.tokens.fetch = func() (*oauth2.Token, error) {
		text, life := issue(time.Since(began))
		if text == "" {
			return nil, errors.New("it is away")
		}
		given := &oauth2.Token{AccessToken: text, TokenType: "BearerToken"}
		if life = life.Truncate(time.Second); life != 0 {
			given.Expiry = time.Now().Add(life)
		}
		return given.WithExtra(map[string]any{"expires_in": life.Seconds()}), nil
	}
	return c
}

func wantAuthorization(t *testing.T, c *Credentials, want string, after time.Duration) {
	t.Helper()
	began := time.Now()
	if got := authorization(t, c); got != want || time.Since(began) != after {
		t.Errorf("got %q after %v, want %q after %v", got, time.Since(began), want, after)
	}
}

func TestOneInstancesRejectionHoldsUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		well := issuing(func(at time.Duration) (string, time.Duration) { return at.String(), time.Hour })
		troubled := well.Share()
		troubled.Rejected(http.Header{"Authorization": {authorization(t, troubled)}})
		wantAuthorization(t, well, "Bearer 0s", 0)
		wantAuthorization(t, troubled, "Bearer 1s", fetchGap)
		wantAuthorization(t, well, "Bearer 1s", 0)
	})
}

func TestATokenThatIsRepeatedUntilItsEndIsThenReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const life = 10500 * time.Millisecond
		c := issuing(func(at time.Duration) (string, time.Duration) { return fmt.Sprint(int(at / life)), life - at%life })
		authorization(t, c)
		time.Sleep(fetchGap + time.Millisecond)
		for want := range 5 {
			wantAuthorization(t, c, fmt.Sprint("Bearer ", want), 0)
			time.Sleep(life)
		}
	})
}

func TestAProviderThatMeansNeverByZeroIsSeldomAsked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var fetches atomic.Int64
		c := issuing(func(time.Duration) (string, time.Duration) { fetches.Add(1); return "t", 0 })
		for range 3600 {
			wantAuthorization(t, c, "Bearer t", 0)
			time.Sleep(time.Second)
		}
		if fetches.Load() > 70 {
			t.Errorf("it was asked %d times in an hour", fetches.Load())
		}
	})
}

func TestAnIdleShimHasATokenThroughAShortOutageOfItsProvider(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := issuing(func(at time.Duration) (string, time.Duration) {
			if at > 52*time.Second {
				return "", 0
			}
			return at.String(), time.Minute
		})
		authorization(t, c)
		time.Sleep(72 * time.Second)
		wantAuthorization(t, c, "Bearer 30s", 0)
	})
}
