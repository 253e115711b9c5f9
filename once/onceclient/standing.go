package onceclient

import (
	"math"
	"slices"
	"time"
)

const (
	// A slow round trip is forgotten by half in tripHalfLife. That outlasts the gaps between
	// the lost packets of a bad link, most of whose round trips are quick.
	tripHalfLife = time.Second
	// A replica is slow if its trips take this much more than twice the usual.
	slowMargin = 5 * time.Millisecond
	// The probes of a leader that has all of a busy client's tasks wait behind those, while its followers are idle.
	burdenMargin = 30 * time.Millisecond
	// A replica is silent once its probe is this many usual trips behind another's.
	silentTrips = 3
)

// A rank says how good a choice a replica is. Requests go to those with the lowest.
type rank int

const (
	well rank = iota
	slow
	unready
	// shunned is for a replica that has just failed a request.
	shunned
	silent
)

// A sight is what the probes of one replica have shown. Its times are when probes were sent.
type sight struct {
	// awaited is the probe that has no answer yet, if any, and answered the latest that has.
	awaited, answered time.Time
	unready, leads    bool
	// burdened says that it is due the burdenMargin.
	burdened bool
	// changed is the first probe that found it as ready, or unready, as it now is.
	changed time.Time
	// trip is the longest recent round trip.
	trip time.Duration
}

func (s *sight) note(now time.Time, unready, leads bool) {
	if unready != s.unready {
		s.changed = s.awaited
	}
	faded := float64(s.trip) * math.Exp2(-float64(s.awaited.Sub(s.answered))/float64(tripHalfLife))
	s.trip = max(time.Duration(faded), now.Sub(s.awaited))
	s.awaited, s.answered, s.unready, s.leads = time.Time{}, s.awaited, unready, leads
}

func (s *sight) margin() time.Duration {
	if s.burdened {
		return burdenMargin
	}
	return slowMargin
}

// A standing is what the client makes of a replica.
type standing struct {
	rank  rank
	leads bool
	// deserted says that the requests which wait there should be sent to another too.
	deserted bool
}

// judge compares a cell's replicas with each other, and never with a clock. So trouble that
// they all share, such as an election, jitter or a pause of this process, marks none of them
// as slow or deserted.
func judge(sights []sight) []standing {
	var trips []time.Duration
	for _, s := range sights {
		trips = append(trips, s.trip)
	}
	slices.Sort(trips)
	usual := trips[(len(trips)-1)/2]
	standings := make([]standing, len(sights))
	for i, s := range sights {
		overtaken := func(other sight) bool { return other.answered.Sub(s.awaited) > max(silentTrips*usual, probeGap/2) }
		// After an election the replicas become ready a moment apart. So each of the two
		// must have been asked again since the other changed.
		outdone := func(other sight) bool {
			return !other.unready && other.answered.After(s.changed) && s.answered.After(other.changed)
		}
		switch {
		case !s.awaited.IsZero() && slices.ContainsFunc(sights, overtaken):
			standings[i] = standing{rank: silent, deserted: true}
		case s.unready:
			standings[i] = standing{rank: unready, deserted: slices.ContainsFunc(sights, outdone)}
		case s.trip > 2*usual+s.margin():
			standings[i] = standing{rank: slow}
		default:
			standings[i] = standing{rank: well, leads: s.leads}
		}
	}
	return standings
}
