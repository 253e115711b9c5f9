package service

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/record"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/setup/access"
)

// A page of a list has DefaultListed tasks, unless its client asks for another number up to MaxListed.
const (
	DefaultListed = 100
	MaxListed     = 1000
)

// A ListQuery asks for one page of a tenant's tasks.
type ListQuery struct {
	// An empty Subject is any, and so are no States.
	Tenant, Subject string
	States          []string
	// Limit is zero for the default.
	Limit int
	// After is empty, or the Next of the page before.
	After string
	// Only, unless nil, takes from the page each task whose id it denies. Those count toward the Limit, and are not in the trail.
	Only  func(id string) bool
	Facts bool
}

// List is one page of tasks, the latest admitted first.
type List struct {
	Records []*record.Record
	// Next is empty on the last page.
	Next string
	// At is the cell's time when it was made.
	At time.Time

	next    *engine.ListPlace
	horizon Horizon
}

// A Horizon is a once.Horizon, which explains it.
type Horizon struct {
	Moves, Position uint64
	Gone            time.Time
}

// States names all that a task can be in.
func (s Service) States() []string {
	return []string{record.Pending, record.InDoubt, s.App.Done, engine.Rejected, engine.Failed, engine.Unexplained}
}

// List returns a page of the tasks that are in flight, are parked or have a record. It has facts only if it is asked to.
func (s Service) List(ctx context.Context, grant access.Grant, q ListQuery) (*List, error) {
	if err := s.Allow(grant, access.Reading, q.Tenant); err != nil {
		return nil, err
	}
	query, err := s.checkList(q)
	if err != nil {
		return nil, err
	}
	list, err := s.page(ctx, grant, query, func(id string) bool { return (q.Facts || !callid.IsFact(id)) && (q.Only == nil || q.Only(id)) })
	if err == nil {
		err = s.noteListed(ctx, grant, q, list.Records)
	}
	if err != nil {
		return nil, err
	}
	return list, nil
}

func (s Service) page(ctx context.Context, grant access.Grant, query engine.ListQuery, only func(id string) bool) (list *List, err error) {
	var begun *engine.List
	var nowMS int64
	var horizon Horizon
	look := func(e *engine.Engine) {
		begun, nowMS = e.BeginList(query), e.NowMS()
		horizon = Horizon{e.Moves(query.Tenant), e.LastPosition(), time.UnixMilli(max(e.GoneMS(), begun.Carriers.GoneMS)).UTC()}
	}
	err = s.scan(ctx, grant, query.Tenant, look, func(view *engine.View) (_ int, err error) {
		tasks, next := view.FinishList(begun)
		list, err = s.decodeList(tasks, next, only)
		return sizeOf(tasks), err
	})
	if err != nil {
		return nil, err
	}
	list.At, list.horizon = time.UnixMilli(nowMS).UTC(), horizon
	return list, nil
}

func (s Service) checkList(q ListQuery) (engine.ListQuery, error) {
	query := engine.ListQuery{Tenant: q.Tenant, Subject: q.Subject, States: q.States, Below: engine.ListTop, Limit: cmp.Or(q.Limit, DefaultListed)}
	if query.Limit < 1 || query.Limit > MaxListed {
		return query, s.badField("limit", fmt.Sprintf("must be from 1 to %d", MaxListed))
	}
	for _, state := range q.States {
		if !slices.Contains(s.States(), state) {
			return query, s.badField("state", "must be one of: "+strings.Join(s.States(), ", "))
		}
	}
	if below := &query.Below; q.After != "" {
		if _, err := fmt.Sscanf(q.After, cursorFormat, &below.AdmittedMS, &below.Moves, &below.Admission); err != nil || below.AdmittedMS < 0 || cursorOf(*below) != q.After {
			return query, s.badField("after", "must be the next of an earlier page")
		}
	}
	if q.Subject == "" {
		return query, nil
	}
	return query, app.CheckName(s.App.Words.Subject, q.Subject)
}

const cursorFormat = "%x-%x-%x"

func cursorOf(place engine.ListPlace) string {
	return fmt.Sprintf(cursorFormat, place.AdmittedMS, place.Moves, place.Admission)
}

func (s Service) decodeList(tasks [][]byte, next *engine.ListPlace, only func(id string) bool) (*List, error) {
	list := &List{next: next}
	if next != nil {
		list.Next = cursorOf(*next)
	}
	for _, encoded := range tasks {
		task, err := record.Decode(s.App, encoded)
		if err != nil {
			return nil, err
		}
		if only(task.Id) {
			list.Records = append(list.Records, task)
		}
	}
	return list, nil
}

// noteListed puts a page in the trail of its tenant, and in that of each subject that it shows.
func (s Service) noteListed(ctx context.Context, grant access.Grant, q ListQuery, shown []*record.Record) error {
	what := s.App.Words.Task + "s"
	if q.Subject != "" {
		return s.noteRead(ctx, eventOf(grant, what, q.Tenant, q.Subject, ""))
	}
	tasks := make([]Shown, len(shown))
	for i, task := range shown {
		tasks[i] = Shown{task.Subject(), task.Id}
	}
	return s.NoteShown(ctx, grant, what, q.Tenant, tasks)
}

// Scan is once.Server.Scan, but for the trail.
func (s Service) Scan(ctx context.Context, grant access.Grant, tenant string, to time.Time, saw func(Horizon), visit func(*record.Record) (more bool, _ error)) error {
	if err := s.Allow(grant, access.Reading, tenant); err != nil {
		return err
	}
	below := &engine.ListPlace{AdmittedMS: engine.ListTop.AdmittedMS}
	if !to.IsZero() {
		below.AdmittedMS = to.Add(time.Millisecond - 1).UnixMilli()
	}
	for below != nil {
		list, err := s.page(ctx, grant, engine.ListQuery{Tenant: tenant, Below: *below, Limit: MaxListed}, func(string) bool { return true })
		if err != nil {
			return err
		}
		saw(list.horizon)
		for _, task := range list.Records {
			if more, err := visit(task); !more || err != nil {
				return err
			}
		}
		below = list.next
	}
	return nil
}

// Shown is a task that a client is told of.
type Shown struct{ Subject, ID string }

// NoteShown puts a report in the trail of its tenant, and in that of each subject that it shows.
func (s Service) NoteShown(ctx context.Context, grant access.Grant, what, tenant string, shown []Shown) error {
	events := make([]*wire.Event, len(shown))
	for i, task := range shown {
		events[i] = eventOf(grant, what, tenant, task.Subject, task.ID)
	}
	return s.noteRead(ctx, eventOf(grant, what, tenant, "", ""), events...)
}
