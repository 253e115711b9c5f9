package engine

import (
	"cmp"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"larchfield.example/unidose/internal/core/wire"
)

// A door's settings may decide which id a message has. Doors that differed in those would make two tasks of one
// message. So the cell keeps them, as a text that only the application reads, and admits nothing that was read by another.
// It keeps the texts that it has replaced for as long as their tasks' records, so that a door can still find those.

// AgreedMark stands for an agreed text in a request. It is never zero.
func AgreedMark(agreed string) uint32 { return cmp.Or(uint32(xxhash.Sum64String(agreed)), 1) }

// FormerlyAgreed returns the texts by which a record may have been named, the latest last. They must not be changed.
func (e *Engine) FormerlyAgreed() []*wire.FormerlyAgreed {
	former := e.state.FormerlyAgreed
	for len(former) > 0 && former[0].UntilMs+e.state.Settings.GetDeadlineMs() < e.expiredMS() {
		former = former[1:]
	}
	return former
}

// changeAgreed is for settings that are about to be the cell's. Only founding or a raise gives a cell its first text.
func (e *Engine) changeAgreed(settings *wire.Settings) {
	agreed := e.state.Settings.GetAgreed()
	if agreed == "" || settings.Agreed == "" {
		settings.Agreed = agreed
	}
	if settings.Agreed != agreed {
		e.state.FormerlyAgreed = append(slices.Clone(e.FormerlyAgreed()), &wire.FormerlyAgreed{Text: agreed, UntilMs: e.state.NowMs})
	}
}

// textsThatNamed returns all by which a tenant's records may have been named here, for the cell that it moves to.
func (e *Engine) textsThatNamed() []*wire.FormerlyAgreed {
	agreed := e.state.Settings.GetAgreed()
	if agreed == "" || !e.hasLibrary(2) {
		return nil
	}
	return append(slices.Clone(e.FormerlyAgreed()), &wire.FormerlyAgreed{Text: agreed, UntilMs: e.state.NowMs})
}

// adoptFormerlyAgreed takes another cell's text as one that this cell has had, and replaced.
func (e *Engine) adoptFormerlyAgreed(given *wire.FormerlyAgreed) {
	if given.Text == e.state.Settings.GetAgreed() {
		return
	}
	adopted, former := &wire.FormerlyAgreed{Text: strings.Clone(given.Text), UntilMs: min(given.UntilMs, e.state.NowMs)}, []*wire.FormerlyAgreed(nil)
	for _, own := range e.FormerlyAgreed() {
		if own.Text == adopted.Text {
			adopted.UntilMs = max(adopted.UntilMs, own.UntilMs)
		} else {
			former = append(former, own)
		}
	}
	e.state.FormerlyAgreed = append(former, adopted)
	slices.SortStableFunc(e.state.FormerlyAgreed, func(a, b *wire.FormerlyAgreed) int { return cmp.Compare(a.UntilMs, b.UntilMs) })
}

func (e *Engine) takeFirstAgreed(raise *wire.Raise) {
	if raise.Agreed != "" && e.state.Settings.GetAgreed() == "" {
		e.state.Settings = e.state.Settings.WithAgreed(raise.Agreed)
	}
}

func (e *Engine) isMisread(plan *Plan) bool {
	agreed := e.state.Settings.GetAgreed()
	if plan.ReadBy == 0 || agreed == "" {
		return false
	}
	if e.marked.text != agreed {
		e.marked = markedText{agreed, AgreedMark(agreed)}
	}
	return plan.ReadBy != e.marked.mark
}

// A markedText spares each admission the checksum of a text that may be long.
type markedText struct {
	text string
	mark uint32
}
