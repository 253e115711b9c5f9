package client

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"
)

func feedOne(t *testing.T, c *Client, order Order) (outcome Outcome) {
	feed := NewFeed(t.Context(), c, Receiver[*Outcome]{Ended: func(into *Outcome, o Outcome) { *into = o }})
	feed.Add(order, time.Time{}, &outcome)
	feed.Wait()
	return outcome
}

func TestAFeedSendsWhatPlaceDoes(t *testing.T) {
	seen := make(chan string, 2)
	c, _ := connect(t, func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		seen <- fmt.Sprint(r.Method, r.RequestURI, r.Header.Get("Authorization"), string(body))
		fmt.Fprint(w, `{"state":"dispensed"}`)
	})
	order := anOrder
	order.OrderedAt = order.OrderedAt.Add(1200).In(time.FixedZone("", -5*3600))
	if _, err := c.Place(t.Context(), order); err != nil {
		t.Fatal(err)
	}
	if got := feedOne(t, c, order); got.State != Dispensed || got.Err != nil {
		t.Errorf("got %+v", got)
	}
	if placed, fed := <-seen, <-seen; placed != fed {
		t.Errorf("Place sent %s\na feed sent %s", placed, fed)
	}
}

func TestAFeedGivesThePharmacysOutcomes(t *testing.T) {
	if got := feedOne(t, answering(t, 424, `{"order":{"state":"failed"}}`), anOrder); got.State != Failed || got.Err != nil {
		t.Errorf("got %+v", got)
	}
	got := feedOne(t, answering(t, 422, `{}`), anOrder)
	if problem, ok := errors.AsType[*Problem](got.Err); !ok || problem.Status != 422 {
		t.Errorf("got %+v", got)
	}
}
