package standin

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"
)

func runSchedule(t *testing.T) *schedule {
	schedule, err := newSchedule()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(schedule.alarm.Close)
	go schedule.keepTime()
	return schedule
}

func runServer(t *testing.T, schedule *schedule, system string) *server {
	stage := &Stage{schedule: schedule, syncing: make(chan struct{}, 1)}
	s, err := stage.newServer(specOf(system), modelOf(specOf(system)), logIn(t))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { s.log.file.Close() })
	go s.syncLog(t.Context(), 0)
	return s
}

func callOver(ctx context.Context, s *server) (httpAsker, error) {
	asker := make(httpAsker, 1)
	return asker, s.receiveOne(ctx, asker, Message{Call: "a", Request: []byte(requestText("o1", "d0001", 1))})
}

func TestServersShareAScheduleThatIsThenLeftUnset(t *testing.T) {
	schedule := runSchedule(t)
	cabinet, _ := callOver(t.Context(), runServer(t, schedule, "cabinet"))
	register, _ := callOver(t.Context(), runServer(t, schedule, "register"))
	if got := string(<-cabinet) + string(<-register); !strings.Contains(got, `"remaining":99999`) || !strings.Contains(got, `"entry":1`) {
		t.Errorf("got %s", got)
	}
	schedule.begin()
	defer schedule.end()
	if schedule.ringsAt != never {
		t.Errorf("with nothing to do, the alarm is set for %v", schedule.ringsAt)
	}
}

func TestAFullServerTakesNoCallUntilItHasAnsweredOne(t *testing.T) {
	s := runServer(t, runSchedule(t), "billing")
	s.owed = maxOwed
	brief, cancel := context.WithTimeout(t.Context(), time.Millisecond)
	defer cancel()
	if _, err := callOver(brief, s); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("got %v", err)
	}
	s.owed = maxOwed - 1
	first, _ := callOver(t.Context(), s)
	second, _ := callOver(t.Context(), s)
	if len(first) == 0 {
		t.Error("the second call was taken before the first was answered")
	}
	<-second
}
