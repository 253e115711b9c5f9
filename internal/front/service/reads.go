package service

import (
	"cmp"
	"context"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/setup/access"
)

// read reads a tenant that this cell owns, or with "" the cell itself. It runs on
// the core's loop, where every task waits for it, so it must be brief. For what may have to
// wait for the disk there is fetch, and for anything long there is scan.
func (s Service) read(ctx context.Context, grant access.Grant, tenant string, wait time.Duration, read func(*engine.Engine, uint64) bool) error {
	return s.ask(ctx, grant, replica.Request{Tenant: tenant, Read: read}, wait)
}

// A scanner returns about how many bytes it has kept, as for Build.
type scanner func(*engine.View) (bytes int, _ error)

// fetch is scan for a few records or a history, which takes no turn. It must follow a read on this
// replica, and respects real time only because that did.
func (s Service) fetch(ctx context.Context, grant access.Grant, tenant string, look func(*engine.Engine), scan scanner) error {
	return s.scanAs(ctx, grant, replica.Request{Tenant: tenant, Fetch: true}, look, scan)
}

// always makes a read that is ready at once.
func always(look func(*engine.Engine)) func(*engine.Engine, uint64) bool {
	return func(e *engine.Engine, _ uint64) bool {
		look(e)
		return true
	}
}

// scan is read for many records. It first calls look, if there is one, on the loop,
// for what the engine has only in memory. It then calls scan off the loop, with the
// stored state of that same moment. Scans take turns, so the costly work, such as
// decoding, belongs inside. After an error, nothing that they saw may be used.
func (s Service) scan(ctx context.Context, grant access.Grant, tenant string, look func(*engine.Engine), scan scanner) error {
	return s.scanAs(ctx, grant, replica.Request{Tenant: tenant}, look, scan)
}

// scanEvenHalted is a scan of the cell itself, for what people need in task to end a
// halt or to look into it.
func (s Service) scanEvenHalted(ctx context.Context, grant access.Grant, look func(*engine.Engine), scan scanner) error {
	return s.scanAs(ctx, grant, replica.Request{EvenHalted: true}, look, scan)
}

func (s Service) scanAs(ctx context.Context, grant access.Grant, request replica.Request, look func(*engine.Engine), scan scanner) error {
	return s.Build(ctx, grant, PageBytes, s.scanning(ctx, grant, request, look, scan))
}

// fetchRecord is fetch for no more than one record, or a page of events.
func (s Service) fetchRecord(ctx context.Context, grant access.Grant, tenant string, look func(*engine.Engine), scan scanner) error {
	return s.Build(ctx, grant, recordBytes, s.scanning(ctx, grant, replica.Request{Tenant: tenant, Fetch: true}, look, scan))
}

func (s Service) scanning(ctx context.Context, grant access.Grant, request replica.Request, look func(*engine.Engine), scan scanner) func() (int, error) {
	return func() (bytes int, failed error) {
		request.Scan = func(view *engine.View) { bytes, failed = scan(view) }
		if look != nil {
			request.Read = always(look)
		}
		err := s.ask(ctx, grant, request, DefaultWait)
		return bytes, cmp.Or(err, failed)
	}
}

func (s Service) ask(ctx context.Context, grant access.Grant, request replica.Request, wait time.Duration) error {
	request.Reader, request.OwnedOnly = shareOf(grant), request.Tenant != ""
	request.By = grant.Name
	answer := hold(ctx, wait, func(wait time.Duration) replica.Answer {
		return s.Replica.Do(ctx, new(request), wait)
	})
	if grant.Expired() {
		return access.ErrUnauthorized
	}
	return s.refusal(answer)
}

// shareOf names a token's part of the replica's limits. No tenant's name has a slash.
func shareOf(grant access.Grant) string { return "/token/" + grant.Name }
