package archive

import "math/bits"

// A filter is a Bloom filter of a sealed segment's names. A name sets five bits in each of two words.
//
// A new name must be held against every segment's filter. So filters of one size share their memory, in
// a rack: each cache line has the same word of eight of them, and one miss serves all eight.
type filter struct {
	// rack begins with this filter's first word.
	rack  []uint64
	words int
}

const (
	rackWidth = 8
	// With bitsPerName, one absent name in 2,000 passes a filter, and costs a read of the index.
	bitsPerName = 18
)

// A probe is the bits that a name sets in one word.
type probe struct {
	at   hash
	bits uint64
}

func probesOf(h hash) (probes [2]probe) {
	const oddMultiplier = 0x9e3779b97f4a7c15
	mixed := uint64(h) >> ordinalBits * oddMultiplier
	for i := range probes {
		mixed = (mixed ^ mixed>>32) * oddMultiplier
		probes[i] = probe{hash(mixed), 1<<(mixed>>2&63) | 1<<(mixed>>8&63) | 1<<(mixed>>14&63) | 1<<(mixed>>20&63) | 1<<(mixed>>26&63)}
	}
	return probes
}

// filterWords returns the words of a filter of those names. Its size is rounded, so that it finds others to share with.
func filterWords(names *chains) []uint64 {
	words := make([]uint64, bitsPerName<<bits.Len(uint(len(names.links)-1)/64))
	for ordinal := range names.links {
		for _, p := range probesOf(names.hashOf(ordinal)) {
			words[p.at.among(len(words))] |= p.bits
		}
	}
	return words
}

func (f *filter) word(p probe) *uint64 { return &f.rack[p.at.among(f.words)*rackWidth] }

func (f *filter) passes(probes *[2]probe) bool {
	return probes[0].bits&^*f.word(probes[0]) == 0 && probes[1].bits&^*f.word(probes[1]) == 0
}

// column counts the filters that came into its rack before it.
func (f *filter) column() int { return f.words*rackWidth - len(f.rack) }

// shelveFilter decodes one into the newest rack of its size, or a new one. A place is never used
// again, since a reader may still have the filter that was there.
func (log *shelf) shelveFilter(encoded []byte) filter {
	f := filter{words: len(encoded) / 8}
	for _, s := range log.segments {
		if s.sealed.filter.words == f.words {
			f.rack = s.sealed.filter.rack[1:]
		}
	}
	if f.column() >= rackWidth {
		f.rack = make([]uint64, f.words*rackWidth)
	}
	for i := range f.words {
		f.rack[i*rackWidth] = order.Uint64(encoded[i*8:])
	}
	return f
}
