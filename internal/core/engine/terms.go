package engine

import (
	"slices"
	"time"

	"larchfield.example/unidose/internal/core/wire"
)

// Terms are what a door must know of its cell to word a request as all the other doors would.
type Terms struct {
	// Library is the cell's version of the library.
	Library int
	// Agreed has no Text until the cell has one. Former has those that it has replaced, the latest last.
	Agreed Agreed
	Former []Agreed
}

// Agreed is one text of the doors' settings. See agreed.go.
type Agreed struct {
	Text string
	Mark uint32
	// Until is when it was replaced, if it was.
	Until time.Time
}

// Terms returns the cell's. That is known itself, if it is still true.
func (e *Engine) Terms(known *Terms) *Terms {
	library, agreed, former := int(e.state.Version.GetLibrary()), e.state.Settings.GetAgreed(), e.ages.FormerlyAgreed()
	if known != nil && known.Library == library && known.Agreed.Text == agreed && slices.EqualFunc(known.Former, former, isFormer) {
		return known
	}
	terms := &Terms{Library: library}
	if agreed != "" {
		terms.Agreed = Agreed{Text: agreed, Mark: AgreedMark(agreed)}
	}
	for _, f := range former {
		terms.Former = append(terms.Former, Agreed{f.Text, AgreedMark(f.Text), time.UnixMilli(f.UntilMs)})
	}
	return terms
}

func isFormer(known Agreed, kept *wire.FormerlyAgreed) bool {
	return known.Until.UnixMilli() == kept.UntilMs && known.Text == kept.Text
}
