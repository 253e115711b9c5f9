package onceclient

const (
	maxDoublings = 4
	// calmTicks is about half a minute, by default.
	calmTicks = 600
)

// patience is how long a link bears its replica's silence. An overloaded replica stops reading a connection
// whose requests it keeps refusing, so even pings go unanswered. To hang up would send it all of that connection's
// requests again, and it would serve still fewer. Hedges look after those requests meanwhile.
type patience struct {
	doublings int
	// calm counts the ticks since a silence that would have ended the least patience.
	calm int
}

// exhaustedBy is told at each tick for how many the replica has been quiet.
func (p *patience) exhaustedBy(quiet int) bool {
	if p.calm++; quiet >= ticksToSilence {
		p.calm = 0
	} else if p.calm >= calmTicks {
		p.doublings = 0
	}
	return quiet >= ticksToSilence<<p.doublings
}

// redialled is told of each dial. A replica that had fallen silent and yet took this one promptly was only busy. One
// that is frozen or cut off can't do that.
func (p *patience) redialled(afterSilence, promptly bool) {
	if afterSilence && promptly {
		p.doublings = min(p.doublings+1, maxDoublings)
	} else if !promptly {
		p.doublings = 0
	}
}
