package onceclient

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

const ms = time.Millisecond

// A script says how a replica answers the probe that is sent at some time into a run.
type script func(replica int, at time.Duration) (trip time.Duration, unready bool)

// play probes five replicas on an imaginary clock, and shows look each judgement.
func play(length time.Duration, answer script, look func(at time.Duration, standings []standing)) {
	start := time.Now()
	sights := make([]sight, 5)
	var due [5]time.Duration
	var unready [5]bool
	for at := time.Duration(0); at < length; at += ms {
		for i := range sights {
			if s := &sights[i]; !s.awaited.IsZero() && at >= due[i] {
				s.note(start.Add(at), unready[i], false)
				look(at, judge(sights))
			} else if s.awaited.IsZero() && at%probeGap == 0 {
				s.awaited = start.Add(at)
				due[i], unready[i] = answer(i, at)
				due[i] += at
			}
		}
	}
}

func TestOneReplicasTroubleIsNoticedSoonAndHeldAgainstItAlone(t *testing.T) {
	const onset = time.Second + ms
	for name, c := range map[string]struct {
		trouble  func(at time.Duration) (time.Duration, bool)
		within   time.Duration
		deserted bool
	}{
		"silent":  {func(time.Duration) (time.Duration, bool) { return time.Hour, false }, 105 * ms, true},
		"unready": {func(time.Duration) (time.Duration, bool) { return 2 * ms, true }, 105 * ms, true},
		"late":    {func(time.Duration) (time.Duration, bool) { return 22 * ms, false }, 75 * ms, false},
		"lossy": {func(at time.Duration) (time.Duration, bool) {
			if at%(2*time.Second) == 1050*ms {
				return 200 * ms, false
			}
			return 2 * ms, false
		}, 105 * ms, false},
	} {
		play(10*time.Second, func(replica int, at time.Duration) (time.Duration, bool) {
			if replica == 0 && at > onset {
				return c.trouble(at)
			}
			return 2 * ms, false
		}, func(at time.Duration, got []standing) {
			noticed := got[0].rank != well && (got[0].deserted || !c.deserted)
			if at > onset+c.within && !noticed || slices.ContainsFunc(got[1:], func(s standing) bool { return s != standing{} }) {
				t.Fatalf("%s, after %v: %+v", name, at-onset, got)
			}
		})
	}
}

func TestTroubleThatAllShareDesertsNobody(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for name, answer := range map[string]script{
		"jitter": func(int, time.Duration) (time.Duration, bool) {
			return time.Duration(random.IntN(30)+random.IntN(30)+2) * ms, false
		},
		"a stall": func(replica int, at time.Duration) (time.Duration, bool) {
			if at == time.Second {
				return time.Second + time.Duration(replica)*10*ms, false
			}
			return 2 * ms, false
		},
		"an election": func(replica int, at time.Duration) (time.Duration, bool) {
			lag := time.Duration(replica) * 10 * ms
			return 2 * ms, at > time.Second+lag-20*ms && at < 2*time.Second+lag-20*ms
		},
	} {
		play(time.Minute, answer, func(at time.Duration, got []standing) {
			if slices.ContainsFunc(got, func(s standing) bool { return s.deserted }) {
				t.Fatalf("%s, at %v: %+v", name, at, got)
			}
		})
	}
}

func TestALeaderIsNotLeftForTheDelayThatItsOwnLoadCauses(t *testing.T) {
	for leader, want := range map[sight]rank{
		{trip: 20 * ms, burdened: true}: well, {trip: 20 * ms}: slow, {trip: 40 * ms, burdened: true}: slow,
	} {
		if got := judge([]sight{leader, {trip: ms}, {trip: ms}})[0].rank; got != want {
			t.Errorf("%+v has the rank %d", leader, got)
		}
	}
}
