package standin

import (
	"container/heap"
	"time"

	"larchfield.example/unidose/internal/sys/alarm"
)

// batchWindow is the least time between two rings of the alarm. Under load it
// lets several replies share one wake-up and one write.
const batchWindow = 100 * time.Microsecond

// schedule runs steps at their times. Its owner serializes all calls.
type schedule struct {
	alarm *alarm.Alarm
	steps steps
}

type step struct {
	due time.Time
	run func(now time.Time)
}

func (s *schedule) at(due time.Time, run func(now time.Time)) {
	if len(s.steps) == 0 || due.Before(s.steps[0].due) {
		s.alarm.Set(time.Until(due))
	}
	heap.Push(&s.steps, &step{due, run})
}

func (s *schedule) runDue() {
	now := time.Now()
	for len(s.steps) > 0 && !s.steps[0].due.After(now) {
		heap.Pop(&s.steps).(*step).run(now)
	}
	if len(s.steps) > 0 {
		s.alarm.Set(max(time.Until(s.steps[0].due), batchWindow))
	}
}

// steps implements heap.Interface, earliest first.
type steps []*step

func (s steps) Len() int           { return len(s) }
func (s steps) Less(i, j int) bool { return s[i].due.Before(s[j].due) }
func (s steps) Swap(i, j int)      { s[i], s[j] = s[j], s[i] }
func (s *steps) Push(x any)        { *s = append(*s, x.(*step)) }

func (s *steps) Pop() any {
	last := len(*s) - 1
	popped := (*s)[last]
	(*s)[last] = nil
	*s = (*s)[:last]
	return popped
}
