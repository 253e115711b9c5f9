package config

import "net/url"

// Issuer is an identity provider whose JWTs replicas accept. The file's comments
// explain each setting. Its paths are as written: relative ones start at Dir.
type Issuer struct {
	Name     string `toml:"name"`
	Issuer   string `toml:"issuer"`
	Audience string `toml:"audience"`

	JWKSFile string `toml:"jwks_file"`
	JWKSURL  string `toml:"jwks_url"`
	CAFile   string `toml:"ca_file"`

	// Tenants and Roles are the most that its tokens can be given. The keys of Tenants and
	// TenantsClaim are in the application's words.
	Tenants []string `toml:"-"`
	Roles   []string `toml:"roles"`

	NameClaim    string `toml:"name_claim"`
	RolesClaim   string `toml:"roles_claim"`
	TenantsClaim string `toml:"-"`

	// MaxLife is a day if it is zero.
	MaxLife Duration `toml:"max_life,omitempty"`
}

// OptionalClaim, as a TenantsClaim, is the operator's word that each of the issuer's users may act for all of its Tenants.
const OptionalClaim = "*"

// DemandsTenantsClaim reports whether a JWT that lacks the claim gets no tenant. A provider may have another name
// for it, so silence opens several tenants only on the operator's word.
func (i Issuer) DemandsTenantsClaim() bool {
	if i.TenantsClaim != "" {
		return i.TenantsClaim != OptionalClaim
	}
	return len(i.Tenants) != 1 || i.Tenants[0] == "*"
}

func (v *validator) issuers(issuers []Issuer) {
	for _, i := range issuers {
		at := "issuer " + i.Name + ": "
		v.name("issuer.name", i.Name)
		v.unique("issuer.name", "issuer", i.Name)
		v.require(i.Issuer != "", "%sissuer is missing", at)
		v.unique(at+"issuer", "iss", i.Issuer)
		v.require(i.Audience != "", "%saudience is missing, so a token meant for any other service would do", at)
		v.require((i.JWKSFile == "") != (i.JWKSURL == ""), "%sneeds jwks_file or jwks_url, and not both", at)
		address, err := url.Parse(i.JWKSURL)
		v.require(i.JWKSURL == "" || err == nil && address.Scheme == "https", "%sjwks_url must start with https://", at)
		v.require(len(i.Tenants) > 0, "%s%ss is empty", at, v.app.Words.Tenant)
		v.require(i.MaxLife.Duration >= 0, "%smax_life is negative", at)
		v.require(len(i.Roles) > 0, "%sroles is empty", at)
	}
}
