package once

import (
	"context"
	"time"

	"larchfield.example/unidose/internal/core/record"
	"larchfield.example/unidose/internal/front/service"
)

// A page of a list has DefaultListed tasks, unless its query asks for another number up to MaxListed.
const (
	DefaultListed = service.DefaultListed
	MaxListed     = service.MaxListed
)

// A ListQuery asks for one page of a tenant's tasks.
type ListQuery struct {
	// An empty Subject is any, and so are no States.
	Tenant, Subject string
	States          []string
	// Limit is zero for [DefaultListed].
	Limit int
	// After is empty, or the Next of the page before.
	After string
	// Only, unless nil, takes from the page each task whose id it denies. Those count toward the Limit, and are not in the trail.
	Only func(id string) bool
	// Facts lists those too. One that has been recorded is among the tasks in the state [App.Done].
	Facts bool
}

// List is one page of tasks, the latest admitted first.
type List[R any] struct {
	Records []*Record[R]
	// Next is empty on the last page.
	Next string
	// At is the cell's time when it was made. A task that it shows as unfinished ends no earlier.
	At time.Time
}

// List returns a page of a tenant's tasks, ended or not. It is never stale. A task keeps its place
// from page to page, so none is listed twice. A query that is wrong gets a [*FieldError].
func (s *Server[R]) List(ctx context.Context, grant Grant, q ListQuery) (*List[R], error) {
	page, err := s.host.Service.List(ctx, grant, service.ListQuery(q))
	if err != nil {
		return nil, err
	}
	list := &List[R]{Records: make([]*Record[R], len(page.Records)), Next: page.Next, At: page.At}
	for i, kept := range page.Records {
		if list.Records[i], err = s.typed(kept, nil); err != nil {
			return nil, err
		}
	}
	return list, nil
}

// A Scan asks for a tenant's tasks and facts that were admitted before a time. A zero time is no bound.
type Scan struct {
	Tenant string
	To     time.Time
	// What is the trail's name for the read.
	What string
	// Saw, unless nil, is told of each moment at which records are read, before those are visited. The cell goes on meanwhile.
	Saw func(Horizon)
}

// A Horizon says which records a [Scan] may lack.
type Horizon struct {
	// No task had come after that count of Moves and that Position.
	Moves, Position uint64
	// Gone is the latest that a task can have ended and have no record.
	Gone time.Time
}

// Scan is for a report that is made from many records. It gives visit each of them once, the latest admitted first, while
// that wants more. It then asks which of them the client will be shown, and puts those in the trail. After an error none may be shown.
func (s *Server[R]) Scan(ctx context.Context, grant Grant, q Scan, visit func(*Record[R]) (more bool), shown func() []About) error {
	saw := func(horizon service.Horizon) {
		if q.Saw != nil {
			q.Saw(Horizon(horizon))
		}
	}
	err := s.host.Service.Scan(ctx, grant, q.Tenant, q.To, saw, func(kept *record.Record) (bool, error) {
		typed, err := s.typed(kept, nil)
		return err == nil && visit(typed), err
	})
	if err != nil {
		return err
	}
	var tasks []service.Shown
	for _, about := range shown() {
		tasks = append(tasks, service.Shown{Subject: about.Subject, ID: about.ID})
	}
	return s.host.Service.NoteShown(ctx, grant, q.What, q.Tenant, tasks)
}
