package access

// CellTime is a cell's time, as one of its replicas knows it. It is zero while that is out of touch.
//
// After a step of most wall clocks, the true time is either the cell's or what that would be without the
// step. A token that has ended by only one of the two is neither served nor refused for good.
type CellTime struct {
	NowMS int64
	// SteppedMS is the sum of the recent steps that nobody has confirmed.
	SteppedMS int64
}

func (t CellTime) known() bool { return t.NowMS != 0 }

func (t CellTime) unsteppedMS() int64 { return t.NowMS - t.SteppedMS }

func (t CellTime) earliestMS() int64 { return min(t.NowMS, t.unsteppedMS()) }

// surely reports whether something holds at both times.
func (t CellTime) surely(holdsAt func(ms int64) bool) bool {
	return t.known() && holdsAt(t.NowMS) && holdsAt(t.unsteppedMS())
}

// perhaps reports whether it holds at either.
func (t CellTime) perhaps(holdsAt func(ms int64) bool) bool {
	return t.known() && (holdsAt(t.NowMS) || holdsAt(t.unsteppedMS()))
}
