package wire

import "fmt"

// These are the versions of the library that this build has. A change to what the engine decides, or
// to what a node sends or stores, raises the newest, and takes effect only in a cell that has reached it.
const (
	OldestLibrary = 3
	NewestLibrary = 3
)

// Covers reports whether no part of the other version is newer. A nil version is the first.
func (v *CellVersion) Covers(other *CellVersion) bool {
	return v.GetLibrary() >= other.GetLibrary() && v.GetRules() >= other.GetRules()
}

// Meet returns the newest version that both cover.
func (v *CellVersion) Meet(other *CellVersion) *CellVersion {
	return &CellVersion{Library: min(v.GetLibrary(), other.GetLibrary()), Rules: min(v.GetRules(), other.GetRules())}
}

// Join returns the oldest version that covers both.
func (v *CellVersion) Join(other *CellVersion) *CellVersion {
	return &CellVersion{Library: max(v.GetLibrary(), other.GetLibrary()), Rules: max(v.GetRules(), other.GetRules())}
}

// Text is for people.
func (v *CellVersion) Text() string { return (&Versions{Oldest: v, Newest: v}).Text() }

// RaisesTo returns the newest version that the entry may raise its cell to, or nil if it can raise nothing.
func (e *Entry) RaisesTo() (to *CellVersion) {
	for _, proposal := range e.GetProposals() {
		for _, command := range CommandsOf(proposal.Sections) {
			if raise := command.GetAct().GetRaise(); raise != nil && e.CommonVersion.Covers(raise.To) {
				to = to.Join(raise.To)
			}
		}
	}
	return to
}

// Has reports whether the version is among them.
func (vs *Versions) Has(v *CellVersion) bool {
	return vs.GetNewest().Covers(v) && v.Covers(vs.GetOldest())
}

// Text is for people.
func (vs *Versions) Text() string {
	span := func(oldest, newest uint32) string {
		if oldest == newest {
			return fmt.Sprint(newest)
		}
		return fmt.Sprintf("%d to %d", oldest, newest)
	}
	oldest, newest := vs.GetOldest(), vs.GetNewest()
	return "rules " + span(oldest.GetRules(), newest.GetRules()) + ", library " + span(oldest.GetLibrary(), newest.GetLibrary())
}
