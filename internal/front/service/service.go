// Package service is the one path by which every front door submits and reads
// tasks. It checks who is asking, and puts the question to the replica.
package service

import (
	"context"
	"time"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/node/trail"
	"larchfield.example/unidose/internal/setup/access"
)

// DefaultWait is how long a client waits unless it says otherwise.
const DefaultWait = 10 * time.Second

// Replica is the running replica behind the service.
type Replica interface {
	// Do returns the request's answer, or after wait what is known by then.
	Do(ctx context.Context, request *replica.Request, wait time.Duration) replica.Answer
	// Trail returns what records the replica's reads and refusals.
	Trail() *trail.Recorder
}

// Service is safe for concurrent use.
type Service struct {
	App     *app.Definition
	Replica Replica

	// idField is the application's name for a task's id.
	idField string
	worded  map[error]error
	// stored is nil for a replica that has no disk.
	stored  Stored
	budget  *budget
	lookout *lookout
}

// New returns the service of a replica that runs the application.
func New(definition *app.Definition, replica Replica) Service {
	stored, _ := replica.(Stored)
	watch := &lookout{replica: replica, watchers: map[string]map[chan struct{}]bool{}}
	return Service{definition, replica, definition.Say("{task}_id"), wordErrors(definition), stored, &budget{accounts: map[string]*account{}}, watch}
}

// PathOf returns the tenant and the task's id in a request whose route names them in the
// application's words.
func (s Service) PathOf(r interface{ PathValue(string) string }) (tenant, id string) {
	return r.PathValue(s.App.Words.Tenant), r.PathValue(s.idField)
}

// Allow returns an error unless the grant has the role at that tenant.
func (s Service) Allow(grant access.Grant, role access.Role, tenant string) error {
	if err := app.CheckName(s.App.Words.Tenant, tenant); err != nil {
		return err
	}
	if !grant.Has(role) || !grant.Covers(tenant) {
		return ErrForbidden
	}
	return nil
}
