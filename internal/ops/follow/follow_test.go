package follow_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"larchfield.example/unidose/internal/ops/follow"
	"larchfield.example/unidose/once/onceclient"
)

// A scene has events 0, 1, 2 and so on, two to a page.
type scene struct {
	folder string
	events int
	// refusal, unless zero, is the status for any cursor.
	refusal int
	answer  func(event string) error
	taken   []string
	// tasks, if set, has a letter for the task of each event.
	tasks string
}

func (s *scene) read(ctx context.Context, q onceclient.EventQuery) (page onceclient.EventPage[json.RawMessage], _ error) {
	if status := s.refusal; status != 0 && q.After != "" {
		s.refusal = 0
		return page, &onceclient.Problem{Status: status}
	}
	next, _ := strconv.Atoi(q.After)
	for ; next < s.events && len(page.Events) < 2; next++ {
		event := strconv.Itoa(next)
		if s.tasks != "" {
			event = fmt.Sprintf(`{"task":"%c","n":%d}`, s.tasks[next], next)
		}
		page.Events = append(page.Events, json.RawMessage(event))
	}
	if page.Next = strconv.Itoa(next); len(page.Events) == 0 {
		time.Sleep(10 * time.Second)
	}
	return page, ctx.Err()
}

// run has a new follower run for a minute.
func (s *scene) run(t *testing.T) error {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	s.taken = nil
	return (&follow.Follower{Folder: s.folder, Read: s.read, TaskField: "task", Deliver: func(_ context.Context, event json.RawMessage) (err error) {
		if err = s.answer(string(event)); err == nil {
			s.taken = append(s.taken, string(event))
		}
		return err
	}}).Run(ctx)
}

func (s *scene) want(t *testing.T, what string, taken ...string) {
	t.Helper()
	if err := s.run(t); err != nil || !slices.Equal(s.taken, taken) {
		t.Fatalf("%s: the receiver took %q (%v), want %q", what, s.taken, err, taken)
	}
}

func failing(event string, err error) func(string) error {
	return func(offered string) error { return map[string]error{event: err}[offered] }
}

func TestNothingIsLostToAnOutageARefusalOrARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &scene{folder: t.TempDir(), events: 6, answer: failing("3", errors.New("it is away"))}
		s.want(t, "an outage holds up the later ones", "0", "1", "2")
		s.answer = failing("3", fmt.Errorf("%w: AE", follow.ErrRefused))
		s.want(t, "a refusal holds up none", "2", "4", "5")
		s.answer = failing("", nil)
		s.want(t, "what was set aside outlives a restart", "3")
		s.want(t, "nothing is left")
		s.refusal = http.StatusGone
		s.want(t, "it begins again after a 410", "0", "1", "2", "3", "4", "5")
		s.refusal, s.events = http.StatusServiceUnavailable, 7
		s.want(t, "it outlasts the cell's outage", "6")
		if s.refusal = http.StatusForbidden; s.run(t) == nil {
			t.Error("it hid that its token is refused")
		}
	})
}

func TestOneTasksEventsKeepTheirOrderWhateverIsRefused(t *testing.T) {
	for seed := range uint64(20) {
		synctest.Test(t, func(t *testing.T) {
			random, refusals := rand.New(rand.NewPCG(seed, 0)), map[string]int{}
			s := &scene{folder: t.TempDir(), events: 24, tasks: strings.Repeat("abcadefgahbc", 2)}
			s.answer = func(event string) error {
				if _, known := refusals[event]; !known {
					refusals[event] = random.IntN(9)
				}
				if refusals[event]--; refusals[event] >= 0 {
					return follow.ErrRefused
				}
				return nil
			}
			last, taken := map[string]int{}, 0
			for runs := 0; taken < s.events && runs < 50; runs++ {
				if err := s.run(t); err != nil {
					t.Fatal(err)
				}
				for _, text := range s.taken {
					var event struct {
						Task string
						N    int
					}
					if err := json.Unmarshal([]byte(text), &event); err != nil || event.N < last[event.Task] {
						t.Fatalf("seed %d: %s came after event %d (%v)", seed, text, last[event.Task], err)
					}
					last[event.Task], taken = event.N, taken+1
				}
			}
			if taken < s.events {
				t.Errorf("seed %d: only %d were taken", seed, taken)
			}
		})
	}
}
