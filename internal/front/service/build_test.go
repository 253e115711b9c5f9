package service

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"larchfield.example/unidose/internal/setup/access"
)

func TestRequestsThatReadTwiceDoNotWaitForEachOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, grant := Service{budget: &budget{accounts: map[string]*account{}}}, access.Grant{Name: "ward"}
		read := func() (int, error) {
			time.Sleep(time.Millisecond)
			return 100 << 10, nil
		}
		var requests sync.WaitGroup
		for range 200 {
			requests.Go(func() {
				ctx, answered := s.WithTab(t.Context(), grant)
				defer answered()
				for range 2 {
					if err := s.Build(ctx, grant, PageBytes, read); err != nil {
						t.Error(err)
					}
					time.Sleep(100 * time.Millisecond) // This is the trail's commit.
				}
			})
		}
		if requests.Wait(); s.budget.total != 0 || len(s.budget.accounts) != 0 {
			t.Errorf("%d bytes are still counted", s.budget.total)
		}
	})
}
