package onceclient

import "testing"

// ticksBorne returns the length of silence that ends the connection.
func ticksBorne(p *patience) (quiet int) {
	for !p.exhaustedBy(quiet) {
		quiet++
	}
	return quiet
}

func TestPatienceGrowsForABusyReplicaAndNotForAFrozenOne(t *testing.T) {
	var p patience
	for _, times := range []int{1, 2, 4, 8, 16, 16} {
		if got := ticksBorne(&p); got != times*ticksToSilence {
			t.Errorf("it bore %d ticks, want %d times the least", got, times)
		}
		p.redialled(true, true)
	}
	if p.redialled(true, false); ticksBorne(&p) != ticksToSilence {
		t.Error("it is still patient with a replica that took no new connection")
	}
}

func TestPatienceEndsAfterACalm(t *testing.T) {
	p := patience{doublings: maxDoublings}
	for range calmTicks {
		p.exhaustedBy(1)
	}
	if got := ticksBorne(&p); got != ticksToSilence {
		t.Errorf("it bore %d ticks", got)
	}
}
