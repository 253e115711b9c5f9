package service

import (
	"context"
	"sync"
	"time"

	"larchfield.example/unidose/internal/core/record"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/setup/access"
)

// A Submission has the arguments of one Submit, and once it has been collected its results.
type Submission struct {
	// Number and Weight are for the door's own use.
	Number     int
	Weight     int
	Grant      access.Grant
	Tenant, ID string
	Request    []byte

	Task *record.Record
	// Err may be set from the start, by a door that wants its own refusals among the rest.
	// If Request is set too, it is a refusal for UnlessResent.
	Err error

	began  time.Time
	answer replica.Answer
}

// MayBeResent reports whether a refusal must wait for a read, which shows if the id is free.
func (s *Submission) MayBeResent() bool { return s.Err != nil && s.Request != nil }

// A Batcher is a replica that takes requests without being waited for.
type Batcher interface {
	// Begin calls answered once for each request, with its index. answered must not wait.
	Begin(ctx context.Context, requests []*replica.Request, wait time.Duration, answered func(int, replica.Answer))
	// Observe must be shown each of those answers, so that it is counted as one of Do's is.
	Observe(ctx context.Context, answer replica.Answer, started time.Time)
}

// A Pipeline is Submit for many tasks at once, with no goroutine for each. Any goroutine may
// add to it, and one collects.
type Pipeline struct {
	service Service
	replica Batcher
	ctx     context.Context
	wait    time.Duration
	// Ready gets a value when there may be something to collect.
	Ready chan struct{}

	mu    sync.Mutex
	ended []*Submission
}

// NewPipeline returns one whose tasks are each waited for as by a Submit with these arguments.
func (s Service) NewPipeline(ctx context.Context, replica Batcher, wait time.Duration) *Pipeline {
	return &Pipeline{service: s, replica: replica, ctx: ctx, wait: wait, Ready: make(chan struct{}, 1)}
}

// Add gives the replica the whole batch in one turn of its loop. Each of them will be collected once.
func (p *Pipeline) Add(batch ...*Submission) {
	now := time.Now()
	for _, s := range batch {
		s.began = now
	}
	p.ask(batch, p.wait)
}

func (p *Pipeline) ask(batch []*Submission, wait time.Duration) {
	asked, requests := make([]*Submission, 0, len(batch)), make([]*replica.Request, 0, len(batch))
	for _, s := range batch {
		if s.MayBeResent() {
			go p.askIfResent(s, wait)
			continue
		}
		var request *replica.Request
		if s.Err == nil {
			request, s.Err = p.service.admission(s.Grant, s.Tenant, s.ID, s.Request)
		}
		if s.Err != nil {
			p.end(s)
		} else {
			asked, requests = append(asked, s), append(requests, request)
		}
	}
	p.replica.Begin(p.ctx, requests, wait, func(i int, answer replica.Answer) {
		s := asked[i]
		asked[i], s.answer = nil, answer // Or the slowest of a batch would keep the others in memory.
		p.end(s)
	})
}

// askIfResent waits for a read, so it has a goroutine of its own.
func (p *Pipeline) askIfResent(s *Submission, wait time.Duration) {
	if s.Err = p.service.UnlessResent(p.ctx, s.Grant, s.Tenant, s.ID, s.Request, s.Err); s.Err != nil {
		p.end(s)
	} else {
		p.ask([]*Submission{s}, wait)
	}
}

// end runs on the replica's loop, so it leaves all the work to Collect.
func (p *Pipeline) end(s *Submission) {
	p.mu.Lock()
	p.ended = append(p.ended, s)
	p.mu.Unlock()
	select {
	case p.Ready <- struct{}{}:
	default:
	}
}

// Collect returns those that have ended since it was last called.
func (p *Pipeline) Collect() []*Submission {
	p.mu.Lock()
	ended := p.ended
	p.ended = nil
	p.mu.Unlock()
	done := ended[:0]
	for _, s := range ended {
		if s.Err == nil {
			p.replica.Observe(p.ctx, s.answer, s.began)
			if waited := time.Since(s.began); holds(s.answer, waited, p.wait) && p.ctx.Err() == nil {
				time.AfterFunc(holdStep, func() { p.ask([]*Submission{s}, max(0, p.wait-waited-holdStep)) })
				continue
			}
			s.Task, s.Err = p.service.outcome(s.Grant, s.answer)
		}
		done = append(done, s)
	}
	return done
}
