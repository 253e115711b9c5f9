package onceclient

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

func TestACellThatDoesNotAnswerHidesNoOtherCellsDoubtsOrIncidents(t *testing.T) {
	well, down := newFakeReplica(t, answer(200, `[{"call":"a:1:t:x:card:1"}]`)), newFakeReplica(t, answer(503, `{}`))
	c := connect(t, []*fakeReplica{down}, []*fakeReplica{well})
	c.options.Stragglers = time.Millisecond
	doubts, doubtsErr := c.Doubts(t.Context(), "")
	incidents, incidentsErr := c.Incidents(t.Context(), false)
	for _, err := range []error{doubtsErr, incidentsErr} {
		if unreached, _ := errors.AsType[*UnreachedError](err); !unreached.Lacks(down.URL) || unreached.Lacks(well.URL) || len(doubts) != 1 || len(incidents) != 1 {
			t.Errorf("the doubts are %v and the incidents %v, with error %v", doubts, incidents, err)
		}
	}
}

// oneOfTwo is the one cell that a client is given. It has no doubt and no incident.
func oneOfTwo(t *testing.T, placement http.HandlerFunc) *Client {
	return connect(t, []*fakeReplica{newFakeReplica(t, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Unidose-Cell", "a")
		w.Header().Set("Unidose-Cells", "a,b")
		switch r.URL.Path {
		case "/v1/placement":
			placement(w, r)
		case "/v1/incidents/closures":
			w.WriteHeader(http.StatusConflict)
		default:
			fmt.Fprint(w, "[]")
		}
	})})
}

func TestACellThatTheClientWasNotGivenIsAskedToo(t *testing.T) {
	other := newFakeReplica(t, answer(200, `[{"call":"b:1:t:x:card:1"}]`))
	placement := answer(200, fmt.Sprintf(`{"cells":{"b":[%q]}}`, other.URL))
	if doubts, err := oneOfTwo(t, placement).Doubts(t.Context(), ""); err != nil || len(doubts) != 1 {
		t.Errorf("the doubts are %v, with error %v", doubts, err)
	}
	if err := oneOfTwo(t, placement).CloseIncidents(t.Context(), "b:1:t:x:card:1", "seen"); err != nil {
		t.Errorf("closing got %v", err)
	}
}

func TestACellThatWasAddedAsAnotherWasRetiredIsAskedToo(t *testing.T) {
	retired, grown := newFakeReplica(t, answer(503, `{}`)), newFakeReplica(t, answer(200, `[{"call":"c:1:t:x:card:1"}]`))
	c := connect(t, []*fakeReplica{newFakeReplica(t, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Unidose-Cell", "a")
		w.Header().Set("Unidose-Cells", "a,c")
		if r.URL.Path == "/v1/placement" {
			fmt.Fprintf(w, `{"cells":{"c":[%q]}}`, grown.URL)
		} else {
			fmt.Fprint(w, "[]")
		}
	})}, []*fakeReplica{retired})
	c.options.Stragglers = time.Second
	doubts, err := c.Doubts(t.Context(), "")
	if unreached, _ := errors.AsType[*UnreachedError](err); len(doubts) != 1 || !unreached.Lacks(retired.URL) {
		t.Errorf("the doubts are %v, with error %v", doubts, err)
	}
}

func TestAListSaysThatItLacksACellWhichCannotBeFound(t *testing.T) {
	c := oneOfTwo(t, answer(503, `{}`))
	_, err := c.Incidents(t.Context(), false)
	if _, unreached := errors.AsType[*UnreachedError](err); !unreached {
		t.Errorf("the list came with error %v", err)
	}
	if got := c.CellsDeployed(); !slices.Equal(got, []string{"a", "b"}) {
		t.Errorf("it says that the cells are %v", got)
	}
	if err := c.CloseIncidents(t.Context(), "b:1:t:x:card:1", "seen"); err == nil || errors.Is(err, ErrNoIncident) {
		t.Errorf("closing got %v", err)
	}
}

func TestACellThatIsKnownUnderTwoAddressesIsListedAndCountedOnce(t *testing.T) {
	var deployed atomic.Pointer[map[string][]string]
	serve := func(name string) *fakeReplica {
		return newFakeReplica(t, func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Unidose-Cell", name)
			w.Header().Set("Unidose-Cells", strings.Join(slices.Sorted(maps.Keys(*deployed.Load())), ","))
			if r.URL.Path == "/v1/placement" {
				json.NewEncoder(w).Encode(map[string]any{"cells": deployed.Load()})
			} else {
				fmt.Fprintf(w, `[{"cell":%q}]`, name)
			}
		})
	}
	a, b, grown := []string{serve("a").URL}, []string{serve("b").URL}, []string{serve("c").URL}
	c := connect(t, []*fakeReplica{serve("a")}) // That is a balancer.
	for _, cells := range []map[string][]string{{"a": a, "b": b}, {"a": a, "b": b, "c": grown}} {
		deployed.Store(&cells)
		doubts, err := c.Doubts(t.Context(), "")
		listed := map[string]bool{}
		for _, doubt := range doubts {
			listed[doubt.Cell] = true
		}
		if err != nil || len(doubts) != len(cells) || len(listed) != len(cells) {
			t.Errorf("%d cells gave %d doubts, from %v, with error %v", len(cells), len(doubts), listed, err)
		}
	}
}

func TestAClosureThatNoCellKeepsSaysWhoCameFirst(t *testing.T) {
	closed, none := answer(409, `{"cause":"already_closed","detail":"asha closed it"}`), answer(409, `{}`)
	for _, test := range []struct {
		a, b http.HandlerFunc
		want error
	}{{closed, none, ErrAlreadyClosed}, {closed, answer(204, ""), nil}, {none, none, ErrNoIncident}} {
		c := connect(t, []*fakeReplica{newFakeReplica(t, test.a)}, []*fakeReplica{newFakeReplica(t, test.b)})
		err := c.CloseIncidents(t.Context(), "a:1:t:x:card:1", "seen")
		if !errors.Is(err, test.want) || errors.Is(err, ErrAlreadyClosed) && !strings.Contains(err.Error(), "asha") {
			t.Errorf("got %v, want %v", err, test.want)
		}
	}
}
