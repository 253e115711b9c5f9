package onceclient

import "sync"

const (
	// maxAppeals covers a second or two of one replica's refusals at the peak.
	maxAppeals = 1000
	// answersPerAppeal bounds what appeals add to a lasting overload: a tenth of
	// what the cell serves.
	answersPerAppeal = 10
)

// appeals rations the 429s that are put to a second replica at once, before their
// Retry-After is heeded. A replica with a slow disk refuses what the others would
// take, but if the whole cell is full then every appeal is wasted work.
type appeals struct {
	mu sync.Mutex
	// debt is the answers that it would take to earn back the appeals made.
	debt int
}

// spend reports whether an appeal may be made.
func (a *appeals) spend() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.debt+answersPerAppeal > maxAppeals*answersPerAppeal {
		return false
	}
	a.debt += answersPerAppeal
	return true
}

// earn counts a request that got through.
func (a *appeals) earn() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.debt = max(a.debt-1, 0)
}
