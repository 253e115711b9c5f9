package engine

import (
	"larchfield.example/unidose/internal/core/engine/ondisk"
	"larchfield.example/unidose/internal/core/engine/planning"
)

// checkValidity belongs to admission, and not to a front door, for two reasons. A
// resend has been answered before it gets here, so it gets its record even after the
// period is over. And the time is the cell's, so one replica's fast clock cannot
// release what is due tomorrow. A sender's clock may be ahead of ours by as much
// here as in the date of its request.
//
// After a step of the wall clocks, either the machines were frozen or their time server
// is wrong. The cell can't tell which, but the sender has a clock too. If that has reached
// the later of the two times, the earlier one is ruled out. It never counts for more.
// So it is while the time stands still for wall clocks that were set back a little.
func (e *Engine) checkValidity(v planning.Validity, sentNS int64) Receipt {
	earliestMS, latestMS := e.ages.Clock().Range(e.state.NowMs)
	earliestMS -= e.ages.Clock().Lead()
	earliestMS = min(max(earliestMS, sentNS/ondisk.NsPerMS), latestMS)
	aheadMS := e.state.Settings.GetAheadMs()
	switch refusal := checkAt(v, earliestMS, aheadMS); {
	case refusal != checkAt(v, latestMS, aheadMS):
		return Receipt{Refusal: TimeInDoubt}
	case refusal == NotDue:
		return Receipt{Refusal: NotDue, TimelyUS: v.NotBeforeNS/1000 - aheadMS*1000}
	default:
		return Receipt{Refusal: refusal}
	}
}

func checkAt(v planning.Validity, nowMS, aheadMS int64) Refusal {
	switch {
	case v.NotAfterNS != 0 && v.NotAfterNS < nowMS*ondisk.NsPerMS:
		return Expired
	case v.NotBeforeNS > (nowMS+aheadMS)*ondisk.NsPerMS:
		return NotDue
	}
	return Accepted
}
