package audit

import (
	"cmp"
	"fmt"
	"maps"
	"net/http"
	"slices"

	"larchfield.example/unidose/internal/lab/history"
)

// A history may have the pages of followers of a hospital's events, each with its name in by. One begins with no
// cursor, and asks each time after the last page's next.

type toldEvent struct {
	history.Request
	ID       string `json:"id"`
	Kind     string `json:"kind"`
	Override string `json:"override"`
}

// A following is what the follower has had since it last began with no cursor.
type following struct {
	ids  map[*order]string
	next string
	// latest is the order that was first sent last, among those that it has been told of.
	latest              *order
	beganUS, caughtUpUS int64
}

// checkEvents wants each event to be true, and none to be skipped or out of order. It allows repeats.
func (h *hospital) checkEvents() {
	slices.SortStableFunc(h.pages, func(a, b *answer) int { return cmp.Compare(a.StartUS, b.StartUS) })
	pagesOf := map[string][]*answer{}
	for _, a := range h.pages {
		pagesOf[a.Request.By] = append(pagesOf[a.Request.By], a)
	}
	for _, name := range slices.Sorted(maps.Keys(pagesOf)) {
		h.checkFollower(pagesOf[name])
	}
}

func (h *hospital) checkFollower(pages []*answer) {
	var f following
	for _, a := range pages {
		var page struct {
			Events []toldEvent `json:"events"`
			Next   string      `json:"next"`
		}
		if a.HTTP != http.StatusOK {
			continue
		}
		if a.Request.After == "" {
			h.checkNoneSkipped(f)
			f = following{ids: map[*order]string{}, beganUS: a.EndUS}
		}
		if decode(a.Body, &page) != nil || page.Next == "" || a.Request.After != f.next {
			h.found.add(NoGuess, "malformed_answer", fmt.Sprintf("the page of events at %d is none, or does not follow the one before", a.EndUS))
			return
		}
		if f.next = page.Next; len(page.Events) == 0 {
			f.caughtUpUS = a.StartUS
		}
		for _, e := range page.Events {
			h.checkEvent(&f, e)
		}
	}
	h.checkNoneSkipped(f)
}

func (h *hospital) checkEvent(f *following, e toldEvent) {
	if e.Kind != "released" && e.Kind != rejected && e.Kind != failed && e.Kind != opMovement {
		return
	}
	o := h.byID[cmp.Or(e.Override, e.OrderID)]
	if o == nil || o.isMovement() != (e.Kind == opMovement) || o.released() != (e.Kind == "released") || !o.released() && !o.isMovement() && o.endedUS != never && o.state() != e.Kind {
		h.found.add(NoRollback, "untrue_event", fmt.Sprintf("an event says that %s was %s", e.OrderID, e.Kind), o)
		return
	}
	if id, repeated := f.ids[o]; repeated {
		if id != e.ID {
			h.found.add(Durable, "event_renamed", fmt.Sprintf("its event was %s, and then %s", id, e.ID), o)
		}
		return
	}
	if f.ids[o] = e.ID; f.latest == nil || o.sentUS > f.latest.sentUS {
		f.latest = o
	} else if o.endedUS < f.latest.sentUS {
		h.found.add(Serial, "events_out_of_order", "the first had ended before the second was sent, but its event came later", o, f.latest)
	}
}

func (h *hospital) checkNoneSkipped(f following) {
	for _, o := range h.orders {
		if _, told := f.ids[o]; !told && o.endedUS < f.caughtUpUS && !h.mayHaveExpired(o, f.beganUS) {
			h.found.add(Durable, "event_skipped", fmt.Sprintf("it had ended by %d, but a follower caught up at %d without its event", o.endedUS, f.caughtUpUS), o)
		}
	}
}
