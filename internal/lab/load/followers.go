package load

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"larchfield.example/unidose/client"
	"larchfield.example/unidose/internal/lab/history"
	"larchfield.example/unidose/internal/sys/sleep"
	"larchfield.example/unidose/once/onceclient"
)

// followPause is how long a follower rests once it has caught up, or been refused.
const followPause = 100 * time.Millisecond

// followers read the events of the first hospitals that the traffic names, and put each page in the history.
type followers struct {
	*play
	// name tells their pages from those of another play's.
	name      string
	hospitals []string
	running   sync.WaitGroup
	// ended is closed once every errand has, and stop ends their reading.
	ended   chan struct{}
	reading context.Context
	stop    context.CancelFunc
}

func (p *play) newFollowers(ctx context.Context) *followers {
	f := &followers{play: p, name: rand.Text(), ended: make(chan struct{})}
	f.reading, f.stop = context.WithCancel(ctx)
	return f
}

func (f *followers) meet(hospital string) {
	if len(f.hospitals) < f.Follow && !slices.Contains(f.hospitals, hospital) {
		f.hospitals = append(f.hospitals, hospital)
		f.running.Go(func() { f.follow(hospital) })
	}
}

// finish lets each catch up once more, so that no event of the play can be missing unseen.
func (f *followers) finish() {
	defer f.stop()
	defer time.AfterFunc(f.Patience, f.stop).Stop()
	close(f.ended)
	f.running.Wait()
}

func (f *followers) follow(hospital string) {
	for after := ""; ; {
		isLast := f.haveEnded()
		page, err := f.read(hospital, after)
		problem, isProblem := errors.AsType[*client.Problem](err)
		isGone := isProblem && problem.Status == http.StatusGone
		if err == nil || isGone {
			after = page.Next
		}
		if len(page.Events) == 0 && (isLast && !isGone || !sleep.For(f.reading, followPause)) {
			return
		}
	}
}

func (f *followers) haveEnded() bool {
	select {
	case <-f.ended:
		return true
	default:
		return false
	}
}

// read records only the answer that it goes on from, though the client may have had several.
func (f *followers) read(hospital, after string) (page onceclient.EventPage[json.RawMessage], err error) {
	var body json.RawMessage
	start := time.Now()
	if err := f.Client.Do(f.reading, http.MethodGet, "/v1/hospitals/"+url.PathEscape(hospital)+"/events?limit=1000&after="+url.QueryEscape(after), nil, &body); err != nil {
		return page, err
	}
	line := history.Attempt{
		Op: "events", Request: history.Request{Hospital: hospital, By: f.name, After: after},
		DueUS: f.clock.unixMicro(start), StartUS: f.clock.unixMicro(start), EndUS: f.clock.unixMicro(time.Now()),
		HTTP: http.StatusOK, Body: asJSON(client.Attempt{HTTP: http.StatusOK, Body: body}),
	}
	f.history.write(line.AppendLine)
	err = json.Unmarshal(body, &page)
	return page, err
}
