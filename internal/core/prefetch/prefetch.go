// Package prefetch asks the processor to bring memory into its cache, and does not wait for it. That
// changes no result. An ordinary read would hold up all that follows once a few hundred instructions had passed it.
package prefetch

import "unsafe"

// A Burst gathers addresses, to fetch them together. A prefetch does wait for the page tables to be walked, and
// the walks overlap only if little lies between them. In a virtual machine, one by itself took 220 ns, and one of
// a burst 10.
type Burst struct {
	count     int
	addresses [256]uintptr
}

const lineBytes = 64

// Add has the burst fetch the cache line in which a value begins.
func Add[T any](b *Burst, value *T) { b.add(uintptr(unsafe.Pointer(value))) }

// AddFront has it fetch that many bytes from where a value begins.
func AddFront[T any](b *Burst, value *T, bytes uintptr) {
	b.addRange(uintptr(unsafe.Pointer(value)), bytes)
}

// AddWhole has it fetch all of a value.
func AddWhole[T any](b *Burst, value *T) {
	b.addRange(uintptr(unsafe.Pointer(value)), unsafe.Sizeof(*value))
}

func (b *Burst) addRange(from, bytes uintptr) {
	count := min(int((from%lineBytes+bytes+lineBytes-1)/lineBytes), len(b.addresses))
	if count > len(b.addresses)-b.count {
		b.Flush()
	}
	added := b.addresses[b.count : b.count+count]
	for i := range added {
		added[i] = from + uintptr(i)*lineBytes
	}
	b.count += count
}

func (b *Burst) add(address uintptr) {
	if b.count == len(b.addresses) {
		b.Flush()
	}
	b.addresses[b.count] = address
	b.count++
}

// Flush fetches all that was added.
func (b *Burst) Flush() {
	lines(b.addresses[:b.count])
	b.count = 0
}

// Of fetches all of a value by itself.
func Of[T any](value *T) { stretch(unsafe.Pointer(value), unsafe.Sizeof(*value)) }

// Bytes fetches those of a slice by themselves.
func Bytes(bytes []byte) { stretch(unsafe.Pointer(unsafe.SliceData(bytes)), uintptr(len(bytes))) }
