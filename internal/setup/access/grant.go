// Package access decides what a client's token allows. A token is a secret of ours or
// an HL7 sender's certificate, of which a cell's log holds only a SHA-256 digest, or a
// JWT from a hospital's identity provider. Nothing that a replica stores can be shown
// as a token.
package access

import (
	"fmt"
	"slices"
)

// Role is a kind of request that a token may make.
type Role string

// The roles. None implies another.
const (
	// Ordering places orders.
	Ordering Role = "ordering"
	// Reading reads records and doses.
	Reading Role = "reading"
	// Pharmacist settles calls in doubt.
	Pharmacist Role = "pharmacist"
	// Admin operates the deployment.
	Admin Role = "admin"
)

// AllRoles returns every role.
func AllRoles() []Role { return []Role{Ordering, Reading, Pharmacist, Admin} }

// AllHospitals, in a list of hospitals, stands for every one.
const AllHospitals = "*"

// Grant is what one token allows. The zero Grant allows nothing.
type Grant struct {
	// Name identifies the token's holder, and is not secret.
	Name string
	// Door and Address say where the token was shown. The door fills them in, for the trail.
	Door, Address string

	hospitals []string
	roles     []Role
}

// Covers reports whether the token is good for the hospital.
func (g Grant) Covers(hospital string) bool {
	return slices.Contains(g.hospitals, AllHospitals) || slices.Contains(g.hospitals, hospital)
}

// Has reports whether the token has the role.
func (g Grant) Has(role Role) bool { return slices.Contains(g.roles, role) }

// Operates reports whether the token may act on a whole cell. That touches every
// hospital, so the admin of only some may not.
func (g Grant) Operates() bool { return g.Has(Admin) && g.Covers(AllHospitals) }

func checkRoles(roles []Role) error {
	for _, role := range roles {
		if !slices.Contains(AllRoles(), role) {
			return fmt.Errorf("roles: %q is not one of %v", role, AllRoles())
		}
	}
	return nil
}
