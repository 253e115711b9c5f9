package credentials

import (
	"context"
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

func TestAStandbyRenewsNoTokenUntilItTakesOver(t *testing.T) {
	for _, life := range []time.Duration{0, 20 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			var fetches atomic.Int64
			var holds atomic.Bool
			c := issuing(func(time.Duration) (string, time.Duration) { return fmt.Sprint(fetches.Add(1)), life })
			c.RenewWhile(holds.Load)
			authorization(t, c)
			time.Sleep(time.Hour)
			wantAuthorization(t, c, "Bearer 2", 0)
			time.Sleep(time.Hour + fetchGap/2)
			holds.Store(true)
			if time.Sleep(fetchGap); fetches.Load() != 3 {
				t.Errorf("with a life of %v, %d were fetched", life, fetches.Load())
			}
		})
	}
}

func TestATokenIsNotSentInItsLastSecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const life = 13 * time.Second
		began := time.Now()
		c := issuing(func(at time.Duration) (string, time.Duration) { return fmt.Sprint(int(at / life)), life - at%life - 1 })
		for range 600 {
			if got := authorization(t, c); got != fmt.Sprint("Bearer ", int(time.Since(began)/life)) {
				t.Fatalf("got %q after %v", got, time.Since(began))
			}
			time.Sleep(100 * time.Millisecond)
		}
	})
}

func TestAnInstanceThatRejectsEveryTokenSparesTheProvider(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var fetches atomic.Int64
		c := issuing(func(time.Duration) (string, time.Duration) { return fmt.Sprint(fetches.Add(1)), time.Hour })
		for range 600 {
			c.Rejected(http.Header{"Authorization": {authorization(t, c)}})
			time.Sleep(time.Second)
		}
		if fetches.Load() > 20 {
			t.Errorf("it was asked %d times in ten minutes", fetches.Load())
		}
		revoked := authorization(t, c)
		c.Accepted()
		if c.Rejected(http.Header{"Authorization": {revoked}}); authorization(t, c) == revoked {
			t.Error("once the instance was well again, its 401 was not heeded")
		}
	})
}

func TestARejectedTokenIsSoonUsedAgainWhileTheProviderIsAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := issuing(func(at time.Duration) (string, time.Duration) {
			if at > 0 {
				return "", 0
			}
			return "good", time.Hour
		})
		sent := http.Header{"Authorization": {authorization(t, c)}}
		if c.Rejected(sent); c.Add(t.Context(), http.Header{}) == nil {
			t.Fatal("a standby was given no time to take over")
		}
		time.Sleep(barTime)
		for range 3 {
			wantAuthorization(t, c, "Bearer good", 0)
			c.Rejected(sent)
		}
	})
}

// The provider ends the last token as it is asked for the next, and answers after a while.
func TestCallsWaitBrieflyWhileATokenOfUnstatedLifeIsReplaced(t *testing.T) {
	const slow = time.Hour
	for _, c := range []struct {
		answersAfter, patience, waits time.Duration
		want                          string
	}{
		{200 * time.Millisecond, time.Minute, drainTime + 200*time.Millisecond, "Bearer 2"},
		{slow, time.Minute, maxLull, "Bearer 1"},
		{slow, 100 * time.Millisecond, 50 * time.Millisecond, "Bearer 1"},
	} {
		synctest.Test(t, func(t *testing.T) {
			var fetches atomic.Int64
			credentials := New(&mapping.Mapping{OAuth2: &mapping.OAuth2{}})
			credentials.tokens.fetch = func() (*oauth2.Token, error) {
				count := fetches.Add(1)
				if count == 2 {
					time.Sleep(c.answersAfter)
				}
				return &oauth2.Token{AccessToken: fmt.Sprint(count)}, nil
			}
			authorization(t, credentials)
			time.Sleep(maxFetchGap)
			synctest.Wait()
			if fetches.Load() != 1 {
				t.Error("the token was replaced while calls were on their way")
			}
			ctx, cancel := context.WithTimeout(t.Context(), c.patience)
			defer cancel()
			began, header := time.Now(), http.Header{}
			if err := credentials.Add(ctx, header); err != nil || header.Get("Authorization") != c.want || time.Since(began) != c.waits {
				t.Errorf("%+v: got %v and %v after %v", c, header, err, time.Since(began))
			}
			time.Sleep(c.answersAfter)
		})
	}
}
