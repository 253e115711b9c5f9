package instances

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"larchfield.example/unidose/internal/core/engine/waiting"
	"larchfield.example/unidose/internal/core/wire"
)

// The rules call a system, and the directory says which of its instances serves the tenant. That
// changes results, so it comes from the log: with the cell's first settings, and then by acts. See assign.go.

// directoryKey is on the disk and not in the saved state, which is written whole twice a second.
const directoryKey = "O"

// nobody is the name of an instance that each system has for the tenants that no other serves. It never has
// an epoch. No such tenant's task is admitted, but a replay may bring one back, and that must wait somewhere.
const nobody = "-"

var nobodysID = wire.InstanceID(nobody)

// IsNobody reports whether it is such an instance.
func (in *Instance) IsNobody() bool { return in.ID == nobodysID }

// A Route has a tenant's instance of each system.
type Route []*Instance

// IsWhole reports whether every system has an instance for the tenant.
func (r Route) IsWhole() bool {
	return !slices.ContainsFunc(r, (*Instance).IsNobody)
}

// A Directory is a pool's, or a draft of its next.
type Directory struct {
	// instances are in the order of their systems, and then of their names. listings has that of each.
	instances []*Instance
	listings  []*wire.Instance
	// byID has a map for each system.
	byID map[string]map[uint64]*Instance
	// listed has the route of each tenant that any instance lists, and usual that of all others.
	listed map[string]Route
	usual  Route
	// The tenants that wait for action logs have the route nowhere, which has each system's nobody.
	waiting *wire.Waiting
	nowhere Route
}

// RouteOf returns what must not be changed.
func (d *Directory) RouteOf(tenant string) Route {
	if waiting.Includes(d.waiting, tenant) {
		return d.nowhere
	}
	if own, listed := d.listed[tenant]; listed {
		return own
	}
	return d.usual
}

// Listings must not be changed.
func (d *Directory) Listings() []*wire.Instance { return d.listings }

// find returns nil if there is no such instance.
func (d *Directory) find(system string, id uint64) *Instance { return d.byID[system][id] }

func (d *Directory) labelled(label string) *Instance {
	system, name, _ := strings.Cut(label, "/")
	return d.find(system, wire.InstanceID(name))
}

// listingsOf returns the system's instances in order, with its nobody.
func listingsOf(s *System, all *wire.Instances) (listings []*wire.Instance) {
	for _, listing := range all.GetList() {
		if listing.System == s.Name {
			listings = append(listings, listing)
		}
	}
	if len(listings) == 0 {
		listings = append(listings, &wire.Instance{System: s.Name, Rest: true})
	}
	slices.SortStableFunc(listings, func(a, b *wire.Instance) int { return cmp.Compare(a.Name, b.Name) })
	return append(listings, &wire.Instance{System: s.Name, Name: nobody})
}

// draftDirectory changes nothing. It keeps the instances that the engine has, and takes the epochs of others
// from those that are given by label, or else from the table.
func (p *Pool) draftDirectory(all *wire.Instances, saved map[string]*wire.Epoch) (*Directory, error) {
	d := &Directory{byID: map[string]map[uint64]*Instance{}, listed: map[string]Route{}, usual: make(Route, len(p.systems)), waiting: p.now.Waiting()}
	for _, s := range p.systems {
		byID := map[uint64]*Instance{}
		d.byID[s.Name] = byID
		for _, listing := range listingsOf(s, all) {
			key := wire.InstanceID(listing.Name)
			in := p.directory.find(s.Name, key)
			if in == nil {
				in = p.newInstance(s, listing.Name, saved[listing.Label()])
			}
			if byID[key] != nil || in.Instance != listing.Name {
				return nil, fmt.Errorf("%s has the name of another instance, or the same hash of it", listing.Label())
			}
			if listing.Rest && d.usual[s.Index] != nil {
				return nil, fmt.Errorf("both %s and %s serve all the rest", d.usual[s.Index].Label, in.Label)
			}
			if listing.Rest || listing.Name == nobody && d.usual[s.Index] == nil {
				d.usual[s.Index] = in
			}
			byID[key], d.instances, d.listings = in, append(d.instances, in), append(d.listings, listing)
		}
		d.nowhere = append(d.nowhere, byID[nobodysID])
	}
	return d, d.listTenants()
}

func (d *Directory) listTenants() error {
	for i, in := range d.instances {
		for _, tenant := range d.listings[i].Tenants {
			if d.listed[tenant] == nil {
				d.listed[tenant] = slices.Clone(d.usual)
			}
			serving := &d.listed[tenant][in.Of.Index]
			if *serving != d.usual[in.Of.Index] {
				return fmt.Errorf("both %s and %s serve %s", (*serving).Label, in.Label, tenant)
			}
			*serving = in
		}
	}
	return nil
}

// useDirectory makes a draft the directory.
func (p *Pool) useDirectory(d *Directory) {
	p.directory = d
	p.awake.Clear()
	for _, s := range p.systems {
		s.Serving = 0
	}
	for i, in := range d.instances {
		if !d.listings[i].Retired() {
			in.Of.Serving++
		}
		if in.Ref == 0 {
			in.Ref, in.Name, p.byRef = Ref(len(p.byRef)), p.names.Ref(in.Instance), append(p.byRef, in)
			in.ShimName = p.names.Ref(in.Shim)
		}
		if in.Listing, in.Index, in.callTicks = d.listings[i], i, d.listings[i].CallTicks; in.awake {
			p.awake.Set(i, in)
		}
	}
	p.forgetNews()
}

// FollowWaiting has the routes go by who waits now. It reports whether any may have changed.
func (p *Pool) FollowWaiting() bool {
	before := p.directory.waiting
	p.directory.waiting = p.now.Waiting()
	return before != p.directory.waiting
}

// Listings has that of each instance, and must not be changed.
func (p *Pool) Listings() []*wire.Instance { return p.directory.listings }

// Restore is given the names of the systems that the rules call, and the epochs of the instances that were awake.
func (p *Pool) Restore(systems []string, epochs []*wire.Epoch) error {
	p.systems = newSystems(systems)
	all, saved := &wire.Instances{}, map[string]*wire.Epoch{}
	if err := all.UnmarshalVT(p.table.Get(directoryKey)); err != nil {
		return fmt.Errorf("decoding the instances: %w", err)
	}
	for _, epoch := range epochs {
		if saved[wire.Label(epoch.System, epoch.Instance)] = epoch; p.System(epoch.System) == nil {
			p.retired = append(p.retired, epoch)
		}
	}
	d, err := p.draftDirectory(all, saved)
	if err == nil {
		p.useDirectory(d)
	}
	return err
}

func (d *Directory) servesAll(label string) bool {
	in := d.labelled(label)
	return in != nil && in.servesAll()
}
