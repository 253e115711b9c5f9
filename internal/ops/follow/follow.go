// Package follow gives each of a tenant's events to a receiver, at least once, and keeps its place in a file.
package follow

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/tidwall/gjson"

	"larchfield.example/unidose/internal/sys/durable"
	"larchfield.example/unidose/internal/sys/sleep"
	"larchfield.example/unidose/once/onceclient"
)

// ErrRefused marks the error of a receiver that has answered, and will not take that event.
var ErrRefused = errors.New("the receiver refused it")

const (
	// An event that is refused so often in a row is set aside, so that it holds up only its own task's.
	maxRefusals = 5
	// With maxAside of those, no more are read.
	maxAside = 1000
	// Those are offered again every asideGap, until maxRefusals of them have been refused.
	asideGap = 5 * time.Second
	// The pause after a failure doubles from minPause to maxPause.
	minPause, maxPause = 100 * time.Millisecond, 3 * time.Second
)

// A Follower is for one tenant and one receiver.
type Follower struct {
	// Folder is its own, and has how far it has come. To lose that only repeats events.
	Folder string
	// Read returns a page of events. It tries for as long as that could help, or until its patience ends.
	Read func(context.Context, onceclient.EventQuery) (onceclient.EventPage[json.RawMessage], error)
	// Deliver returns nil only once the receiver has taken the event.
	Deliver func(context.Context, json.RawMessage) error
	// TaskField is the member that names an event's task. One task's events are delivered in their order,
	// or a receiver's last word on an override that was released could be the rejection before it.
	TaskField string

	place     place
	offeredAt time.Time
}

// A place is what the file has. Every event before After has been taken, or is Aside.
type place struct {
	After string            `json:"after"`
	Aside []json.RawMessage `json:"aside,omitempty"`
}

// Run returns nil once ctx ends. It fails only if its file does, or if the cell will not have this reader.
func (f *Follower) Run(ctx context.Context) error {
	lock, err := durable.Lock(f.Folder)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err = f.load(); err == nil {
		err = f.save() // A file that can't be written should show before anything is sent.
	}
	for err == nil && ctx.Err() == nil {
		f.offerAside(ctx)
		err = errors.Join(f.takePage(ctx), f.save())
	}
	return err
}

func (f *Follower) file() string { return filepath.Join(f.Folder, "place.json") }

func (f *Follower) load() error {
	text, err := os.ReadFile(f.file())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err == nil && json.Unmarshal(text, &f.place) != nil {
		return fmt.Errorf("%s is damaged: without it, all the events that are kept are sent again", f.file())
	}
	return err
}

func (f *Follower) save() error {
	text, err := json.Marshal(f.place)
	if err != nil {
		return err
	}
	return durable.Replace(f.file(), bytes.NewReader(text))
}

// takePage moves the place on by a whole page, or not at all.
func (f *Follower) takePage(ctx context.Context) error {
	if len(f.place.Aside) >= maxAside {
		slog.Error("too many events have been refused, so no more are read until the receiver takes some", "set_aside", len(f.place.Aside))
		sleep.For(ctx, asideGap)
		return nil
	}
	page, err := f.Read(ctx, onceclient.EventQuery{After: f.place.After, Wait: true})
	problem, isProblem := errors.AsType[*onceclient.Problem](err)
	switch {
	case ctx.Err() != nil:
		return nil
	case onceclient.IsGone(err):
		slog.Warn("beginning again with the oldest event", "why", err)
		f.place.After = ""
		return nil
	case isProblem && problem.Status/100 == 4 && problem.Status != http.StatusTooManyRequests:
		return fmt.Errorf("reading the events after the place in %s: %w", f.file(), err)
	case err != nil:
		slog.Warn("could not read the events, and will try again", "error", err)
		sleep.For(ctx, maxPause)
		return nil
	}
	aside, held := slices.Clone(f.place.Aside), map[string]bool{}
	for _, event := range aside {
		held[f.taskOf(event)] = true
	}
	for _, event := range page.Events {
		if task := f.taskOf(event); held[task] || !f.insist(ctx, event) {
			aside, held[task] = append(aside, event), true
		}
		if ctx.Err() != nil {
			return nil
		}
	}
	f.place = place{page.Next, aside}
	return nil
}

func (f *Follower) taskOf(event json.RawMessage) string {
	return cmp.Or(gjson.GetBytes(event, f.TaskField).Str, string(event))
}

// insist outlasts any outage, and reports whether the event was taken.
func (f *Follower) insist(ctx context.Context, event json.RawMessage) bool {
	for refusals, pause := 0, minPause; ; pause = min(2*pause, maxPause) {
		err := f.offer(ctx, event)
		if errors.Is(err, ErrRefused) {
			refusals++
		}
		if err == nil || refusals == maxRefusals || !sleep.For(ctx, pause) {
			return err == nil
		}
	}
}

// offerAside puts each that is still not taken at the back, with all that follow it in its task.
func (f *Follower) offerAside(ctx context.Context) {
	if time.Since(f.offeredAt) < asideGap {
		return
	}
	var unoffered, refused []json.RawMessage
	held := map[string]bool{}
	for _, event := range f.place.Aside {
		switch task := f.taskOf(event); {
		case held[task]:
			refused = append(refused, event)
		case len(held) == maxRefusals:
			unoffered = append(unoffered, event)
		case f.offer(ctx, event) != nil:
			refused, held[task] = append(refused, event), true
		}
	}
	f.place.Aside, f.offeredAt = append(unoffered, refused...), time.Now()
}

func (f *Follower) offer(ctx context.Context, event json.RawMessage) error {
	err := f.Deliver(ctx, event)
	if err != nil && ctx.Err() == nil {
		slog.Warn("an event was not taken, and will be sent again", "event", gjson.GetBytes(event, "id").Str, "error", err, "set_aside", len(f.place.Aside))
	}
	return err
}
