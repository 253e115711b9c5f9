package recovery

import (
	"encoding/json"
	"slices"
	"strings"
	"sync"

	"github.com/cespare/xxhash/v2"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/core/outside"
	"larchfield.example/unidose/internal/ops/actionlog"
	"larchfield.example/unidose/once/strictjson"
)

// To follow the counts is most of the work of reading a log. So the tenants are dealt to
// skipFinders, and those go through countedAtOnce lines side by side.
const (
	skipFinders   = 16
	countedAtOnce = 1 << 14
)

// skips marks the lines of a log just before which a lane's count skips. It has done so after a catchUp.
type skips struct {
	count   app.Count
	finders [skipFinders]skipFinder
	lines   int
}

type skipFinder struct {
	lanes   map[actionlog.TenantLane]func(request, reply json.RawMessage) bool
	waiting []countedLine
}

type countedLine struct {
	*outside.Action
	tenant string
	marks  *marks
}

func (s *skips) follow(line countedLine) {
	s.lines++
	finder := &s.finders[xxhash.Sum64String(line.tenant)%skipFinders]
	if finder.waiting = append(finder.waiting, line); s.lines%countedAtOnce == 0 {
		s.catchUp()
	}
}

func (s *skips) catchUp() {
	var finding sync.WaitGroup
	for i := range s.finders {
		finding.Go(func() { s.finders[i].catchUp(s.count) })
	}
	finding.Wait()
}

func (f *skipFinder) catchUp(count app.Count) {
	if f.lanes == nil {
		f.lanes = map[actionlog.TenantLane]func(request, reply json.RawMessage) bool{}
	}
	for _, line := range f.waiting {
		*line.marks |= f.follow(count, line)
	}
	f.waiting = slices.Delete(f.waiting, 0, len(f.waiting))
}

func (f *skipFinder) follow(count app.Count, line countedLine) (found marks) {
	if strictjson.Check(line.Reply) != nil {
		return 0
	}
	lane := actionlog.TenantLane{Tenant: line.tenant, Lane: count.Lane(line.Request)}
	skipped, followed := f.lanes[lane]
	if !followed {
		skipped, found = count.Follow(), opensLane
		f.lanes[actionlog.TenantLane{Tenant: strings.Clone(lane.Tenant), Lane: lane.Lane}] = skipped
	}
	if lane.Lane != "" && skipped(line.Request, line.Reply) {
		found |= afterSkip
	}
	return found | counted
}
