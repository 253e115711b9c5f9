package homes

import (
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"larchfield.example/unidose/internal/core/wire"
)

// The founding placement never changes, yet a cell must be able to give up the tenants that it has never
// heard of. So each cell has a *rest*: a made-up tenant that stands for all which began there and have no
// tenancy of their own. Those *follow* it, and it moves as any tenant does. See journal/retire.md.
//
//   - Its pages have no records. They name the followers that have anything in the source, and the
//     destination takes no such page. So each of those is moved first, and then follows no more.
//   - Its last page has the homes of the tenants that no longer follow, or the destination would serve them.
//   - A cell whose own rest has left is retired, and takes in no tenant.

// restMark is in no tenant's name, and sorts after all that may be.
const restMark = "~"

// RestOf names a cell's rest.
func RestOf(cell string) string { return restMark + cell }

// CutRest returns the cell whose rest that is, if it is one.
func CutRest(name string) (cell string, isRest bool) { return strings.CutPrefix(name, restMark) }

// IsRest reports whether a tenant's name is that of a rest.
func IsRest(name string) bool { return strings.HasPrefix(name, restMark) }

// IsRetiring reports whether a cell's own rest has left it, or has been offered.
func IsRetiring(cell string, tenants []*wire.Tenancy) bool {
	i, known := find(tenants, RestOf(cell))
	return known && (tenants[i].Move != nil || tenants[i].Home.Cell != cell)
}

// TurnsAway reports whether no move may bring the tenant here. Of two cells that retire into each other, one at least sees the other's offer.
func (h *Homes) TurnsAway(tenant string) bool {
	return !h.Owns(RestOf(h.cell)) || IsRest(tenant) && IsRetiring(h.cell, h.tenants)
}

// foundingCell returns the cell that a tenant or a rest began in.
func (h *Homes) foundingCell(tenant string) string {
	if cell, isRest := CutRest(tenant); isRest {
		return cell
	}
	if h.founding == nil {
		return h.cell
	}
	return h.founding.Cell(tenant)
}

func (h *Homes) knowsARest() bool {
	return len(h.tenants) > 0 && IsRest(h.tenants[len(h.tenants)-1].Home.Tenant)
}

// IsOrFollows reports whether a step for the second name is a step for the tenant.
func (h *Homes) IsOrFollows(tenant, name string) bool {
	return tenant == name || IsRest(name) && h.own(tenant) == nil && RestOf(h.foundingCell(tenant)) == name
}

// Followers returns IsOrFollows as it is now, for any goroutine. It returns nil unless a rest is being moved.
func (h *Homes) Followers() func(tenant, rest string) bool {
	first, _ := find(h.tenants, restMark)
	if !slices.ContainsFunc(h.tenants[first:], func(rest *wire.Tenancy) bool { return rest.Move != nil }) {
		return nil
	}
	frozen := Homes{cell: h.cell, founding: h.founding}
	for _, tenant := range h.tenants {
		frozen.tenants = append(frozen.tenants, &wire.Tenancy{Home: &wire.Home{Tenant: tenant.Home.Tenant}})
	}
	return frozen.IsOrFollows
}

// Strays returns the homes of the tenants that began with a rest, and no longer follow it.
func (h *Homes) Strays(rest string) (strays []*wire.Home) {
	for _, tenant := range h.tenants {
		if name := tenant.Home.Tenant; name != rest && RestOf(h.foundingCell(name)) == rest {
			strays = append(strays, tenant.Home)
		}
	}
	return strays
}

// TakeStrays takes another cell's Strays. It reports false if one contradicts this cell.
func (h *Homes) TakeStrays(strays []*wire.Home) bool {
	for _, home := range strays {
		if h.Keep(h.TenancyOrFounding(home.Tenant)); !h.Learn(home) {
			return false
		}
	}
	return true
}

// follower makes up the tenancy of a tenant that follows a rest. Only the rest's owner can tell that it
// does, so any other cell has just the way there, which every true home outranks.
func (h *Homes) follower(name string, rest *wire.Tenancy) *wire.Tenancy {
	home := &wire.Home{Tenant: name, Cell: rest.Home.Cell, Follows: rest.Home.Tenant}
	if home.Cell != h.cell {
		return &wire.Tenancy{Home: home}
	}
	home.Version, home.From, home.Arrived, home.Inherited = rest.Home.Version, rest.Home.From, rest.Home.Arrived, rest.Home.Arrived > 0
	return &wire.Tenancy{
		Home: home, SincePosition: rest.SincePosition, SecondSet: rest.SecondSet, Stay: rest.Stay, Received: rest.Received, SkippedMoves: rest.SkippedMoves,
		ForgottenMs: rest.ForgottenMs, PassedOverMs: rest.PassedOverMs, LostUntilMs: rest.LostUntilMs, ArrivedAfterLostMs: rest.ArrivedAfterLostMs,
		Shelter: proto.CloneOf(rest.Shelter), ShelteredAtMs: rest.ShelteredAtMs, Orphaned: rest.Orphaned,
		Feed: &wire.Feed{Runs: proto.CloneOf(rest.Feed).GetRuns()},
	}
}
