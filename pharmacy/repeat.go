package pharmacy

import (
	"slices"
	"strconv"

	"github.com/cespare/xxhash/v2"

	"larchfield.example/unidose/once"
)

// A movement changes a dose or a course at most once, though either may outlast its record.
//
// Say a tablet is wasted, its record expires, and the cabinet sends the report again. It is then admitted anew, as one that may be a repeat.
// So is one that a restore has lost, and that must count. Only the dose's account or the course can tell which it is, so each keeps
// the marks of its movements. A repeat whose mark is there has no effect.

// maxRemovals bounds the marks of a course. One that is older counts again, which is the safer mistake.
const maxRemovals = 1024

// mark has its time too, since a cabinet may use a number again once its record is gone.
func (m movement) mark(t *once.Task) uint32 {
	return uint32(xxhash.Sum64String(t.ID() + " " + strconv.FormatInt(m.orderedAtNS, 10)))
}

// isRepeat reports whether the movement has had its effect already. The dose that it names may be nil.
func (m movement) isRepeat(t *once.Task, named *pastDose) (bool, error) {
	if !m.MayRepeat || !m.isResolved() {
		return false, nil
	}
	if named != nil && slices.Contains(named.account.Movements, m.mark(t)) {
		return true, nil
	}
	if m.Kind != Taken { // Format 13 kept no marks, so what came off then may have been this.
		return named != nil && named.account.Off-named.account.MarkedOff >= m.quantity, nil
	}
	c, _, err := m.readCourse(t, m.course())
	return slices.Contains(c.Tally.GetRemovals(), m.mark(t)), err
}

// markAccount comes before the account of a dose is saved.
func (m movement) markAccount(t *once.Task, named *pastDose) {
	if named.account.Movements = append(named.account.Movements, m.mark(t)); m.Kind != Taken {
		named.account.MarkedOff += m.quantity
	}
}

// markCourse comes before the course of a removal is saved.
func (m movement) markCourse(t *once.Task, c course) {
	c.Tally.Removals = append(c.Tally.Removals[max(0, len(c.Tally.Removals)+1-maxRemovals):], m.mark(t))
}

// markCourseOfOrder is for a removal that is an order's dose. Once that order's record is gone, its resend would be a dose of its own.
func (m movement) markCourseOfOrder(t *once.Task) error {
	if !m.isResolved() {
		return nil
	}
	c, _, err := m.readCourse(t, m.course())
	if err == nil && c.Tally != nil && c.Terms.Terms != nil {
		m.markCourse(t, c)
		prescriptions.SetTally(t, m.course(), c.Filed, c.Tally)
	}
	return err
}
