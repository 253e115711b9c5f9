// Package seats knows which of a cell's own positions a replayed task may still show.
//
// A replay passes over the tasks of a tenant that has left. If the tenant's new cell loses them too, a later
// replay brings them back, though the cell's positions have gone far beyond theirs. So each replay leaves
// vacancies: the positions that it gave to no task, other than the one that the logs have there.
package seats

import (
	"slices"

	"larchfield.example/unidose/internal/core/wire"
)

// A Chart is for use during a replay.
type Chart struct {
	*wire.Seating
	// Fenced is the last position that the restored disks had given out.
	Fenced uint64
	NowMS  int64
}

// Vacate keeps a discarded task's position for it.
func (c Chart) Vacate(tenant, id string, position uint64) {
	c.Vacancies = append(c.Vacancies, &wire.Vacancy{After: position - 1, Through: position, SinceMs: c.NowMS, Tenant: tenant, Id: id})
}

// IsKeptFor reports whether that very task has vacated the position.
func (c Chart) IsKeptFor(tenant, id string, position uint64) bool {
	return position <= c.Fenced && slices.ContainsFunc(c.Vacancies, func(v *wire.Vacancy) bool {
		return v.After < position && position <= v.Through && v.Id == id && v.Tenant == tenant
	})
}

// WasPassedOver reports whether an earlier replay left the position to whichever task the logs have there.
func (c Chart) WasPassedOver(position uint64) bool { return c.IsKeptFor("", "", position) }

// IsFree reports whether no other task shows the logged position. Tasks come in the order of their
// positions, but for those of a tenant that has returned.
func (c Chart) IsFree(tenant, id string, position uint64, hasReturned bool) bool {
	if position <= c.Fenced {
		return c.WasPassedOver(position) || c.IsKeptFor(tenant, id, position)
	}
	return position > c.PushedTo && (hasReturned || position > c.ShownTo)
}

// Show follows a task's getting its logged position.
func (c Chart) Show(position uint64) { c.ShownTo = max(c.ShownTo, position) }

// Push follows a task's getting a new position in place of its logged one.
func (c Chart) Push(position uint64) {
	c.passOver(position - 1)
	c.PushedTo = position
}

// Spare is for a task that no log has a position for, and that comes before one that was passed over. It
// keeps one for it that the last replay skipped, since the next free one may be another task's.
func (c Chart) Spare(tenant, id string) (position uint64) {
	for _, skipped := range slices.Backward(c.Vacancies) {
		if position = skipped.Through; skipped.Tenant == "" && position <= c.Fenced {
			skipped.Through--
			c.Vacate(tenant, id, position)
			return position
		}
	}
	return 0
}

// Reclaim is for a late replay, whose tasks come in order. It shows a position that was passed over, unless it is taken.
func (c Chart) Reclaim(position uint64) bool {
	if position <= c.ShownTo || !c.WasPassedOver(position) {
		return false
	}
	c.Show(position)
	return true
}

// End is given the last position that the cell skips as its fence is lifted.
func (c Chart) End(skippedTo uint64) {
	c.passOver(skippedTo)
	c.PushedTo, c.ShownTo = 0, 0
}

func (c Chart) passOver(through uint64) {
	if after := max(c.Fenced, c.PushedTo); after < through {
		c.Vacancies = append(c.Vacancies, &wire.Vacancy{After: after, Through: through, SinceMs: c.NowMS})
	}
}

// Expire drops the vacancies whose tasks are past their retention.
func Expire(seating *wire.Seating, throughMS int64) {
	for len(seating.GetVacancies()) > 0 && seating.Vacancies[0].SinceMs <= throughMS {
		seating.Vacancies = seating.Vacancies[1:]
	}
}
