package shim

import "testing"

func TestEachInstancesFirstCallIsASample(t *testing.T) {
	var s sightings
	for call := range uint64(6) {
		s.add(seenCall{call: call + 1, instance: call / 3}, new(int))
	}
	if len(s.samples) != 2 || s.samples[1].call != 4 {
		t.Errorf("the samples are %v", s.samples)
	}
}
