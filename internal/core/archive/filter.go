package archive

// A filter is a Bloom filter of a sealed segment's names. A name sets one bit in each word of
// one cache line, so a look costs one miss.
type filter []uint64

const (
	lineWords = 8
	// With bitsPerName, one absent name in 2,000 passes a filter, and costs a read of the index.
	bitsPerName = 18
)

func newFilter(names int) filter {
	return make(filter, (names*bitsPerName/(64*lineWords)+1)*lineWords)
}

// A pattern is the bits that a name sets in its line, which are the same in every filter.
type pattern [lineWords]uint64

func patternOf(h hash) (p pattern) {
	const oddMultiplier = 0x9e3779b97f4a7c15
	mixed := uint64(h) >> ordinalBits * oddMultiplier
	mixed = (mixed ^ mixed>>32) * oddMultiplier
	for i := range p {
		p[i] = 1 << (mixed >> (58 - 6*i) & 63)
	}
	return p
}

func (f filter) line(h hash) *pattern { return (*pattern)(f[h.among(len(f)/lineWords)*lineWords:]) }

func (f filter) add(h hash) {
	line := f.line(h)
	for i, bit := range patternOf(h) {
		line[i] |= bit
	}
}

// has takes no branch, so the processor waits for the lines of many filters at once.
func (line *pattern) has(p *pattern) bool {
	return p[0]&^line[0]|p[1]&^line[1]|p[2]&^line[2]|p[3]&^line[3]|p[4]&^line[4]|p[5]&^line[5]|p[6]&^line[6]|p[7]&^line[7] == 0
}
