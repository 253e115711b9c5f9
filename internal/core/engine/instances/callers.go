package instances

import (
	"maps"
	"slices"

	"larchfield.example/unidose/internal/core/wire"
)

// formerKey begins the key of a wire.Instance with the tenants that an instance has served, as of the last act that changed them.
const formerKey = "Of"

func servedBy(get func(key string) []byte, in *Instance) *wire.Instance {
	ever := &wire.Instance{}
	_ = ever.UnmarshalVT(get(formerKey + in.Label)) // The engine wrote it.
	tenants := map[string]bool{}
	for _, tenant := range slices.Concat(ever.Tenants, in.Listing.GetTenants()) {
		tenants[tenant] = true
	}
	return &wire.Instance{Tenants: slices.Sorted(maps.Keys(tenants)), Rest: ever.Rest || in.Listing.GetRest()}
}

// keepFormerTenants comes just before the directory is replaced.
func (p *Pool) keepFormerTenants(next *wire.Instances) {
	listings := map[string]*wire.Instance{}
	for _, listing := range next.GetList() {
		listings[listing.Label()] = listing
	}
	for _, in := range p.directory.instances {
		if was, is := in.Listing, listings[in.Label]; was.GetRest() != is.GetRest() || !slices.Equal(was.GetTenants(), is.GetTenants()) {
			p.table.Set(formerKey+in.Label, wire.Marshal(servedBy(p.table.Get, in)))
		}
	}
}
