package forecast

import (
	"larchfield.example/unidose/internal/core/engine/instances"
	"larchfield.example/unidose/internal/core/engine/tenants"
)

// A task that is admitted only to wait out its deadline fails for good, where one that is
// refused is sent again. So a cell admits no more than it can work off in time.
//
// That work is counted in turns as it is admitted, so a flood need not be seen to be served
// before it is refused. A system takes a window of calls in each turn, and the one line of total
// ordering takes a round of tasks. Only the length of a turn is learnt.

const (
	// A system that has yet to reply is taken to need this share of a call's time: by default, 0.2 s.
	firstTurnShare = 15
	// That guess weighs as much as this many replies. The average then covers some windows of them.
	firstTurnSamples, turnWindows, minTurnSamples, maxTurnSamples = 4, 16, 128, 1024

	skipSamples = 64
	million     = 1_000_000
	// A system that more tasks than this do without is one that few need.
	maxSkippedPPM = million * 3 / 4
)

// An allowance is the percentage of the deadline that a queue may take to clear. A tenant may hold
// ratio times what is still free of it, so one that holds less than a flood does is not refused.
type allowance struct{ percent, ratio int64 }

// An outage of half the deadline may come on top of either. Which planned calls will be needed is
// not known yet, so there is one for the work that is likely, and one for all that there may be.
var likelyWork, possibleWork = allowance{40, 6}, allowance{48, 12}

// isBacklogged reports whether a new task of the tenant would wait too long.
func (f *Forecaster) isBacklogged(tenant *tenants.Load) bool {
	for _, in := range tenant.Route {
		if f.parksFor(in) {
			continue
		}
		if f.overfills(tenant, in) || f.overfillsProbation(tenant, in) || f.hasItsShare(tenant, in) {
			return true
		}
	}
	return f.now.IsTotal() && f.isLineTooLong(tenant)
}

// The settings may name any system, but a task that waits for its reply, or in its lane, is never parked.
func (f *Forecaster) parksFor(in *instances.Instance) bool {
	return in.Of.Marked && f.pool.MayDefer(in.Of)
}

// turns measures a queue of that length, for a tenant that holds that much of it.
func (a allowance) turns(length, held, perTurn int) int64 {
	return (int64(length) + int64(held)/a.ratio) / int64(perTurn)
}

func (f *Forecaster) allowedUS(a allowance) int64 {
	return f.now.TimeToCallMS() * 1000 / 100 * a.percent
}

func (f *Forecaster) exceeds(a allowance, length, held, perTurn int, turnUS int64) bool {
	return a.turns(length, held, perTurn)*turnUS > f.allowedUS(a)
}

// A system that few tasks need must not stop the others, as it would if it were gone for good.
func (f *Forecaster) isDoneWithout(in *instances.Instance) bool {
	return fewNeedIt(in) && f.pool.OutOfReach(in) && f.now.Ticks() > in.Breaker.LostTick()+f.now.BriefOutageTicks()
}

func (f *Forecaster) overfills(tenant *tenants.Load, in *instances.Instance) bool {
	if f.isDoneWithout(in) {
		return false
	}
	needed, planned := f.callsOf(tenant, in)
	allNeeded, allPlanned := f.queueFor(tenant, in)
	if allNeeded+allPlanned+needed+planned < f.pool.SureWindow(in) && f.now.TimeToCallMS() >= 0 {
		return false // However those are weighed, they are less than one turn.
	}
	return f.exceeds(possibleWork, allNeeded+allPlanned, needed+planned, f.pool.SureWindow(in), f.turnUS(in)) ||
		(needed > 0 || !fewNeedIt(in)) && f.likelyWaitUS(tenant, in, 0) > f.allowedUS(likelyWork)
}

// likelyWaitUS is how long the system's likely work holds up a new task of the tenant, less some calls that are counted elsewhere.
func (f *Forecaster) likelyWaitUS(tenant *tenants.Load, in *instances.Instance, counted int) int64 {
	needed, planned := f.callsOf(tenant, in)
	allNeeded, allPlanned := f.queueFor(tenant, in)
	length := max(0, allNeeded+likely(in, allPlanned)-counted)
	return likelyWork.turns(length, needed+likely(in, planned), f.pool.SureWindow(in)) * f.turnUS(in)
}

// jointPercent of the deadline is for a backlog and the rounds behind it. It is under a half even if turns are a tenth slower than learnt.
const jointPercent = 45

// areTooManyRounds judges the rounds that a new task would wait for, of which its tenant holds so many.
// They may begin only once the longest backlog has cleared. So the part of jointPercent which that takes
// is lost to their allowance too. It counts for no more than likelyWork, so a flood leaves others a few rounds.
func (f *Forecaster) areTooManyRounds(tenant *tenants.Load, a allowance, rounds, held int, roundUS int64) bool {
	if rounds == 0 {
		return false
	}
	var backlogUS int64
	for _, in := range tenant.Route {
		if !f.parksFor(in) && !f.isDoneWithout(in) {
			backlogUS = max(backlogUS, f.likelyWaitUS(tenant, in, likely(in, rounds))) // A round stands for one task's call.
		}
	}
	backlogUS = min(backlogUS, f.allowedUS(likelyWork))
	return a.turns(rounds, held, 1)*roundUS+backlogUS*a.percent/jointPercent > f.allowedUS(a)
}

// overfillsProbation is for a system that tasks have been sparing: they need it, act, and then have
// nothing to tell it, as when a bin is empty. Such a probe ends no probation, so the tasks go on one
// at a time even once the system is back.
func (f *Forecaster) overfillsProbation(tenant *tenants.Load, in *instances.Instance) bool {
	// In lanes, the many tasks that don't need the system pass that queue, and must not be refused for it.
	if !in.Breaker.OnProbation() || !in.Breaker.IsSpared() || fewNeedIt(in) && !f.now.IsTotal() {
		return false
	}
	needed, planned := f.callsOf(tenant, in)
	allNeeded, allPlanned := f.queueFor(tenant, in)
	return f.exceeds(likelyWork, allNeeded+likely(in, allPlanned), needed+likely(in, planned), 1, f.roundUS(tenant))
}

func fewNeedIt(in *instances.Instance) bool { return in.Health.SkippedPpm > maxSkippedPPM }

// callsOf counts the tenant's needed calls to the system, and as many as it may have planned.
func (f *Forecaster) callsOf(tenant *tenants.Load, in *instances.Instance) (needed, planned int) {
	needed = int(tenant.Needed[in.Of.Index])
	return needed, min(in.Planned, max(0, tenant.Tasks-needed))
}

// likely is how many of so many planned calls will be needed, if tasks go on as they have of late.
func likely(in *instances.Instance, planned int) int {
	return planned - int(int64(planned)*in.Health.SkippedPpm/million)
}

// turnUS is how long a call keeps its place in the system's window.
func (f *Forecaster) turnUS(in *instances.Instance) int64 {
	if in.Health.TurnUs != 0 {
		return in.Health.TurnUs
	}
	return f.pool.CallMS(in) * 1000 / firstTurnShare
}

// NoteUse is for a planned call, once it shows whether its task needs it. It is not for a fact's. Those are deferred, so they make no
// backlog, and a burst of them would leave an average by which all tasks are refused, and which only admitted tasks can correct.
func NoteUse(in *instances.Instance, isNeeded, hasFailed bool) {
	switch {
	case isNeeded:
		NoteNeeded(in)
	case !hasFailed:
		NoteSkipped(in)
	}
}

// NoteNeeded is for a planned call that a task turns out to need.
func NoteNeeded(in *instances.Instance) { in.Health.SkippedPpm -= in.Health.SkippedPpm / skipSamples }

// NoteSkipped is for one that a task does without, though it has not failed.
func NoteSkipped(in *instances.Instance) {
	in.Health.SkippedPpm += (million - in.Health.SkippedPpm) / skipSamples
}

// TimeTurn follows a good reply to a call that was bound at that time, and is told whether its task held up a round meanwhile.
// The sample is capped, because the cell's time also runs while the cell stalls.
func (f *Forecaster) TimeTurn(in *instances.Instance, boundMS int64, inRound bool) {
	h := in.Health
	samples := min(max(minTurnSamples, turnWindows*f.pool.SureWindow(in)), maxTurnSamples)
	h.TurnSamples = min(max(h.TurnSamples, firstTurnSamples)+1, uint32(samples))
	tookUS, turnUS := 1000*min(max(0, f.now.MS()-boundMS), 2*f.pool.CallMS(in)), f.turnUS(in)
	h.TurnUs = turnUS + (tookUS-turnUS)/int64(h.TurnSamples)
	h.InRound = h.InRound || inRound
}
