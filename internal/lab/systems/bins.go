package systems

import "strings"

// bins keeps a number for each bin. There are millions of bins and few names, so a bin's key is
// the numbers of its names. The collector then has nothing to follow, and a key is compared in place.
type bins struct {
	names  map[string]uint32
	counts map[bin]int
}

type bin struct{ hospital, cabinet, drug uint32 }

func newBins() bins { return bins{map[string]uint32{}, map[bin]int{}} }

func (b bins) of(r *request) bin {
	return bin{b.number(r.Hospital), b.number(r.Cabinet), b.number(r.Drug)}
}

func (b bins) number(name string) uint32 {
	number, known := b.names[name]
	if !known {
		number = uint32(len(b.names))
		b.names[strings.Clone(name)] = number
	}
	return number
}
