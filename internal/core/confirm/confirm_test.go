package confirm

import (
	"math/rand/v2"
	"testing"
)

func TestWhatConfirms(t *testing.T) {
	type told struct {
		id, last uint64
		values   []uint64
	}
	for name, test := range map[string]struct {
		told []told
		want uint64
	}{
		"one peer is too few":           {[]told{{2, 13, []uint64{103}}}, 0},
		"one peer counts once":          {[]told{{2, 12, []uint64{102}}, {2, 13, []uint64{103}}}, 0},
		"two peers":                     {[]told{{2, 13, []uint64{103}}, {3, 13, []uint64{103}}}, 13},
		"a later digest covers earlier": {[]told{{2, 13, []uint64{103}}, {3, 11, []uint64{101}}}, 11},
		"peers that differ from us":     {[]told{{2, 13, []uint64{9}}, {3, 13, []uint64{9}}, {4, 13, []uint64{9}}}, 0},
		"up to where one differs":       {[]told{{2, 13, []uint64{103}}, {3, 13, []uint64{101, 102, 9}}}, 12},
		"peers that are ahead":          {[]told{{2, 14, []uint64{103, 104}}, {3, 15, []uint64{103, 104, 105}}}, 13},
		"a peer that has gone back":     {[]told{{2, 1 << 60, []uint64{9}}, {2, 13, []uint64{103}}, {3, 13, []uint64{103}}}, 13},
		"the checkpoint itself":         {[]told{{2, 10, []uint64{0}}, {3, 10, []uint64{0}}}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			var early, late Tally
			early.Restart(10)
			late.Restart(10)
			late.Decide([]uint64{101, 102, 103})
			for _, told := range test.told {
				early.Hear(told.id, told.last, told.values)
				late.Hear(told.id, told.last, told.values)
			}
			early.Decide([]uint64{101, 102, 103})
			if early.Confirmed().Index != test.want || late.Confirmed().Index != test.want {
				t.Errorf("it confirms %v if told early and %v if late, want entry %d", early.Confirmed(), late.Confirmed(), test.want)
			}
		})
	}
}

func TestARelayedDigestConfirmsOnlyTheSameDecisions(t *testing.T) {
	var tally Tally
	tally.Decide([]uint64{101, 102})
	if tally.HearConfirmed(Digest{2, 9}); tally.Confirmed().Index != 0 {
		t.Errorf("another digest confirms %v", tally.Confirmed())
	}
	if tally.HearConfirmed(Digest{2, 102}); tally.Confirmed() != (Digest{2, 102}) {
		t.Errorf("it confirms %v", tally.Confirmed())
	}
	if tally.Restart(2); tally.Confirmed().Index != 0 {
		t.Errorf("it confirms %v of a state that was replaced", tally.Confirmed())
	}
}

func TestAReplicaThatIsAlwaysFarBehindIsConfirmedInBoundedMemory(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var tally Tally
	const lag, end = 2 * kept, 10 * kept
	for index := uint64(1); index <= end; index++ {
		for id := uint64(2); id <= 3; id++ {
			if random.IntN(10) > 0 {
				tally.Hear(id, index, []uint64{index})
			}
		}
		if index > lag {
			tally.Decide([]uint64{index - lag})
		}
	}
	if confirmed := tally.Confirmed().Index; confirmed < end-2*lag {
		t.Errorf("it confirms only entry %d of %d", confirmed, end-lag)
	}
	if len(tally.own) > kept || len(tally.peers[2].ahead) > kept {
		t.Errorf("it keeps %d digests of its own, and %d of a peer's", len(tally.own), len(tally.peers[2].ahead))
	}
}

func TestAPeerConfirmsNoEntryThatItOnlyCopied(t *testing.T) {
	var tally Tally
	tally.Restart(10)
	tally.Decide([]uint64{101, 102, 103})
	tally.Hear(2, 12, []uint64{102})
	tally.HearStart(3, 12)
	tally.Hear(3, 13, []uint64{103})
	if confirmed := tally.Confirmed(); confirmed.Index != 0 {
		t.Errorf("it confirms %v, which only one peer has decided", confirmed)
	}
	if tally.Hear(2, 13, []uint64{103}); tally.Confirmed().Index != 13 {
		t.Errorf("it confirms %v, though three have decided entry 13", tally.Confirmed())
	}
}
