package prefetch

import "unsafe"

// A Burst gathers addresses, to fetch them together. A prefetch does wait for the page tables to be walked, and
// the walks overlap only if little lies between them. In a virtual machine, one by itself took 220 ns, and one of
// a burst 10.
type Burst struct {
	count     int
	addresses [128]unsafe.Pointer
}

// Add has the burst fetch the cache line in which a value begins.
func Add[T any](b *Burst, value *T) {
	if b.count == len(b.addresses) {
		b.Flush()
	}
	b.addresses[b.count] = unsafe.Pointer(value)
	b.count++
}

// Flush fetches all that was added.
func (b *Burst) Flush() {
	for _, address := range b.addresses[:b.count] {
		lines(address, 1)
	}
	clear(b.addresses[:b.count])
	b.count = 0
}
