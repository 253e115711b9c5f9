package agreed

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

// Agreed is one text of the doors' settings.
type Agreed struct {
	Text string
	// Mark is only the present text's.
	Mark uint32
	// Until is when it was replaced, if it was. No request that was read by it is dated after LatestDate.
	Until, LatestDate time.Time
}

// Terms returns the cell's. That is known itself, if it is still true.
func (t *Texts) Terms(known *Terms) *Terms {
	library, agreed, former := int(t.now.Version().GetLibrary()), Agreed{Text: t.now.Settings().GetAgreed(), Mark: t.mark()}, t.ages.FormerlyAgreed()
	if known != nil && known.Library == library && known.Agreed == agreed && slices.EqualFunc(known.Former, former, isFormer) {
		return known
	}
	terms := &Terms{Library: library, Agreed: agreed}
	for _, f := range former {
		terms.Former = append(terms.Former, Agreed{Text: f.Text, Until: time.UnixMilli(f.UntilMs), LatestDate: time.UnixMilli(f.LatestDateMs)})
	}
	return terms
}

func isFormer(known Agreed, kept *wire.FormerlyAgreed) bool {
	return known.Until.UnixMilli() == kept.UntilMs && known.Text == kept.Text
}
