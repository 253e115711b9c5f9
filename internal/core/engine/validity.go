package engine

// Validity is the period in which a request may be admitted, in Unix nanoseconds.
// Zero is no bound.
type Validity struct{ NotBeforeNS, NotAfterNS int64 }

// checkValidity belongs to admission, and not to a front door, for two reasons. A
// resend has been answered before it gets here, so it gets its record even after the
// period is over. And the time is the cell's, so one replica's fast clock cannot
// release what is due tomorrow. A sender's clock may be ahead of ours by as much
// here as in the date of its request.
//
// After a step of the wall clocks, either the machines were frozen or their time server
// is wrong. The cell can't tell which, but the sender has a clock too. If that has reached
// the later of the two times, the earlier one is ruled out. It never counts for more.
// So it is, from library 2, while the time stands still for wall clocks that were set back a little.
func (e *Engine) checkValidity(v Validity, sentNS int64) Receipt {
	earliestMS, latestMS := e.clock().Range(e.state.NowMs)
	if e.hasLibrary(2) {
		earliestMS -= e.clock().Lead()
	}
	earliestMS = min(max(earliestMS, sentNS/nsPerMS), latestMS)
	aheadMS := e.state.Settings.GetAheadMs()
	switch refusal := v.check(earliestMS, aheadMS); {
	case refusal != v.check(latestMS, aheadMS):
		return Receipt{Refusal: TimeInDoubt}
	case refusal == NotDue:
		return Receipt{Refusal: NotDue, TimelyUS: v.NotBeforeNS/1000 - aheadMS*1000}
	default:
		return Receipt{Refusal: refusal}
	}
}

func (v Validity) check(nowMS, aheadMS int64) Refusal {
	switch {
	case v.NotAfterNS != 0 && v.NotAfterNS < nowMS*nsPerMS:
		return Expired
	case v.NotBeforeNS > (nowMS+aheadMS)*nsPerMS:
		return NotDue
	}
	return Accepted
}
