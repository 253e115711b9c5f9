// Package access decides what a client's bearer token allows. Replicas read only
// the tokens' SHA-256 digests, from DIR/tokens.toml, so nothing on a replica's
// machine can place an order.
package access

import (
	"crypto/sha256"
	"encoding/hex"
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

	hospitals []string
	roles     []Role
}

// Covers reports whether the token is good for the hospital.
func (g Grant) Covers(hospital string) bool {
	return slices.Contains(g.hospitals, AllHospitals) || slices.Contains(g.hospitals, hospital)
}

// Has reports whether the token has the role.
func (g Grant) Has(role Role) bool { return slices.Contains(g.roles, role) }

// Keeper knows the tokens that existed when it was loaded. It is safe for
// concurrent use.
type Keeper struct {
	grantByDigest map[string]Grant
}

// Load reads the tokens of the deployment in dir.
func Load(dir string) (*Keeper, error) {
	entries, _, err := readEntries(dir)
	if err != nil {
		return nil, err
	}
	keeper := &Keeper{grantByDigest: map[string]Grant{}}
	for _, e := range entries {
		keeper.grantByDigest[e.SHA256] = Grant{Name: e.Name, hospitals: e.Hospitals, roles: e.Roles}
	}
	return keeper, nil
}

// Check returns the grant of a token, given without the "Bearer " before it.
func (k *Keeper) Check(bearer string) (Grant, bool) {
	// The look-up's timing can leak only a digest, which leads to no token.
	grant, ok := k.grantByDigest[digest(bearer)]
	return grant, ok
}

func digest(token string) string {
	sum := sha256.Sum256([]byte(token))
	return hex.EncodeToString(sum[:])
}
