package audit

import (
	"slices"
	"time"
)

// A prescription is kept until a retention after its last change and the latest end that it has had. From then on the cell
// may forget it, and its next message begins it anew. So each answer must fit one of the lives that can have begun by then.

// withoutTerms is how long a status is kept that has come before any terms.
const withoutTerms = 366 * 24 * time.Hour

// A life is what has been said of a prescription since a moment at which it may have been forgotten.
type life struct {
	*prescription
	fromUS   int64
	messages []*message
}

// findLives tries each moment at which something was sent or answered, since no answer can tell apart those in between.
func (h *hospital) findLives(p *prescription) {
	var moments []int64
	for _, v := range p.views {
		moments = append(moments, v.StartUS, v.EndUS)
	}
	for _, o := range p.orders {
		for _, a := range o.answers {
			moments = append(moments, a.StartUS, a.EndUS)
		}
	}
	slices.Sort(moments)
	keptUS := (h.Retention - h.ClockSlack - h.Shorter).Microseconds()
	firstUS := p.lives[0].firstSentUS(anyMessage)
	for _, us := range slices.Compact(moments) {
		if us-keptUS >= firstUS && slices.ContainsFunc(p.lives, func(l *life) bool { return l.isKeptFromBy(us-keptUS, us) }) {
			p.lives = append(p.lives, p.lifeFrom(us, keptUS))
		}
	}
}

// isKeptFromBy reports whether the retention that is running at one moment can have begun by another.
func (p *life) isKeptFromBy(begunUS, atUS int64) bool {
	mayHaveEnded, hasTerms := false, false
	for _, m := range p.messages {
		if m.Status != "" || m.sentUS > atUS {
			continue
		}
		hasEnded := max(m.sentUS, endUS(m.End)) <= begunUS
		if m.doneUS < atUS && endUS(m.End) > begunUS {
			return false
		}
		mayHaveEnded, hasTerms = mayHaveEnded || hasEnded, hasTerms || m.doneUS < atUS
	}
	if !mayHaveEnded && (hasTerms || p.firstSentUS(anyMessage) > begunUS-withoutTerms.Microseconds()) {
		return false
	}
	return !slices.ContainsFunc(p.views, func(v *view) bool { return v.StartUS >= p.fromUS && v.EndUS < atUS && p.showsChangeAfter(v, begunUS) }) &&
		!slices.ContainsFunc(p.doses, func(o *order) bool { return p.counts(o) == yes && o.endedUS < atUS && o.sentUS > begunUS })
}

// showsChangeAfter reports whether the view has terms or a status that nobody had sent by then. A resend renews nothing.
func (p *life) showsChangeAfter(v *view, us int64) bool {
	isShown := func(m *message) bool {
		return m.Status == v.Status && m.AsOf == v.StatusAsOf || m.Status == "" && v.shows(standing{m, v.Status})
	}
	return slices.ContainsFunc(p.messages, func(m *message) bool { return m.sentUS > us && isShown(m) })
}

func anyMessage(*message) bool { return true }

func endUS(end string) int64 { return parseTime(end).UnixMicro() }

// lifeFrom keeps a sending with no answer, which may take effect at any time. Terms that would have kept the last life going are surely of this one.
func (p *prescription) lifeFrom(us, keptUS int64) *life {
	l := &life{prescription: p, fromUS: us}
	for _, a := range p.sendings {
		if !a.showsPrescription() {
			l.take(a, false)
		} else if a.EndUS >= us {
			l.take(a, a.StartUS >= us || a.Change.Status == "" && endUS(a.Change.End) > us-keptUS)
		}
	}
	return l
}

// livesBy returns those that can have begun by then.
func (p *prescription) livesBy(us int64) []*life {
	if i := slices.IndexFunc(p.lives, func(l *life) bool { return l.fromUS > us }); i >= 0 {
		return p.lives[:i]
	}
	return p.lives
}

// mayEndUS returns the first moment, from that one on, at which the prescription may have been forgotten.
func (p *prescription) mayEndUS(sinceUS int64) int64 {
	for _, l := range p.lives[1:] {
		if l.fromUS >= sinceUS {
			return l.fromUS
		}
	}
	return never
}

// counts says whether a dose was released since this life began.
func (p *life) counts(dose *order) certainty {
	switch {
	case dose.sentUS >= p.fromUS && (!slices.Contains(p.unsure, dose) || p.wasCountedUnderTerms(dose)):
		return yes
	case dose.endedUS < p.fromUS:
		return no
	}
	return maybe
}

// wasCountedUnderTerms is true of a removal that came after the terms, and whose record says that it counts. No later link changes that.
func (p *life) wasCountedUnderTerms(m *order) bool {
	return m.resolved() != nil && slices.ContainsFunc(p.messages, func(terms *message) bool { return terms.Status == "" && terms.doneUS < m.sentUS })
}
