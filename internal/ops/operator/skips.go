package operator

import (
	"cmp"
	"encoding/json"
	"slices"
	"strings"
	"sync"

	"github.com/cespare/xxhash/v2"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/core/outside"
	"larchfield.example/unidose/once/strictjson"
)

// To follow the counts is most of the work of reading a log. So the tenants are dealt to
// skipFinders, and those go through countedAtOnce lines side by side.
const (
	skipFinders   = 16
	countedAtOnce = 1 << 14
)

// skips finds the lines of a log just before which a lane's count skips.
type skips struct {
	count   app.Count
	finders [skipFinders]skipFinder
	lines   int
}

type skipFinder struct {
	lanes   map[tenantLane]func(request, reply json.RawMessage) bool
	waiting []countedLine
	found   []countedLine
}

type countedLine struct {
	*outside.Action
	tenant string
	// matters is false where a skip is no sign that a line is missing.
	matters bool
	// reachesBack says that the log does so, to before the lost time. A lane's first line may then have any count.
	reachesBack bool

	number int
}

func (s *skips) follow(line countedLine) {
	s.lines++
	line.number = s.lines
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
		f.lanes = map[tenantLane]func(request, reply json.RawMessage) bool{}
	}
	for _, line := range f.waiting {
		if f.skipsBefore(count, line) && line.matters {
			line.Action = &outside.Action{Call: line.Call} // The rest would keep its part of the log in memory.
			f.found = append(f.found, line)
		}
	}
	f.waiting = slices.Delete(f.waiting, 0, len(f.waiting))
}

func (f *skipFinder) skipsBefore(count app.Count, line countedLine) bool {
	if strictjson.Check(line.Reply) != nil {
		return false
	}
	lane := tenantLane{line.tenant, count.Lane(line.Request)}
	skipped, followed := f.lanes[lane]
	if !followed {
		skipped = count.Follow()
		f.lanes[tenantLane{strings.Clone(lane.tenant), lane.lane}] = skipped
	}
	return lane.lane != "" && skipped(line.Request, line.Reply) && (followed || !line.reachesBack)
}

// calls follows the last line, and names those that were found in the log's order.
func (s *skips) calls() (calls []string) {
	s.catchUp()
	var found []countedLine
	for i := range s.finders {
		found = append(found, s.finders[i].found...)
	}
	slices.SortFunc(found, func(a, b countedLine) int { return cmp.Compare(a.number, b.number) })
	for _, line := range found {
		calls = append(calls, line.Call)
	}
	return calls
}
