// Package access decides what a client's token allows. A token is a secret of ours or
// a sender's certificate, of which a cell's log holds only a SHA-256 digest, or a
// JWT from a tenant's identity provider. Nothing that a replica stores can be shown
// as a token.
package access

import (
	"fmt"
	"slices"

	"larchfield.example/unidose/internal/core/app"
)

// Role is a kind of request that a token may make.
type Role string

// The roles. None implies another.
const (
	// Submitting sends tasks.
	Submitting Role = "submitting"
	// Reading reads records and state.
	Reading Role = "reading"
	// Resolving settles calls in doubt.
	Resolving Role = "resolving"
	// Admin operates the deployment.
	Admin Role = "admin"
)

// AllRoles returns every role.
func AllRoles() []Role { return []Role{Submitting, Reading, Resolving, Admin} }

// Name returns the role in the application's words, which is how it is written everywhere
// outside this process: in tokens, in files and on the command line.
func (r Role) Name(a *app.Definition) string {
	switch r {
	case Submitting:
		return a.Words.Submitter
	case Resolving:
		return a.Words.Resolver
	}
	return string(r)
}

// RoleNames returns the name of each role.
func RoleNames(a *app.Definition, roles []Role) (names []string) {
	for _, role := range roles {
		names = append(names, role.Name(a))
	}
	return names
}

// ParseRoles returns the roles that have those names. If a name is not a role's, it returns
// the others and an error.
func ParseRoles(a *app.Definition, names []string) (roles []Role, err error) {
	known := RoleNames(a, AllRoles())
	for _, name := range names {
		if i := slices.Index(known, name); i >= 0 {
			roles = append(roles, AllRoles()[i])
		} else {
			err = fmt.Errorf("roles: %q is not one of %v", name, known)
		}
	}
	return roles, err
}

// AllTenants, in a list of tenants, stands for every one.
const AllTenants = "*"

// Grant is what one token allows. The zero Grant allows nothing.
type Grant struct {
	// Name identifies the token's holder, and is not secret.
	Name string
	// Door and Address say where the token was shown. The door fills them in, for the trail.
	Door, Address string

	tenants []string
	roles   []Role
	// lease is nil but for a JWT.
	lease *lease
}

// Expired reports whether the grant is of a JWT that has expired since it was shown. Whatever waits must ask
// before it shows anything. A token that the cell lists needs no such care, since the cell itself bars it.
func (g Grant) Expired() bool { return g.lease != nil && g.lease.ended() }

// Covers reports whether the token is good for the tenant.
func (g Grant) Covers(tenant string) bool {
	return slices.Contains(g.tenants, AllTenants) || slices.Contains(g.tenants, tenant)
}

// Tenants returns those that the token names, which may be AllTenants.
func (g Grant) Tenants() []string { return append([]string{}, g.tenants...) }

// Has reports whether the token has the role.
func (g Grant) Has(role Role) bool { return slices.Contains(g.roles, role) }

// Operates reports whether the token may act on a whole cell. That touches every
// tenant, so the admin of only some may not.
func (g Grant) Operates() bool { return g.Has(Admin) && g.Covers(AllTenants) }

// ToRead returns a grant of the same holder that may read one tenant, and do nothing else. It is for a replica's
// own use, to answer a request that it has found to be allowed.
func (g Grant) ToRead(tenant string) Grant {
	g.tenants, g.roles = []string{tenant}, []Role{Reading}
	return g
}
