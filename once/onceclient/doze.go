package onceclient

import (
	"sync/atomic"
	"time"
)

// net/http sends a ping whenever it has read nothing for a set time. That must be short, to notice a silent replica
// quickly, and can't be changed. So a connection with no request dozes between its reads, and its pings slow down.
const (
	ticksToDoze = 3 * ticksToSilence
	dozeTime    = time.Second
)

type dozer struct {
	// idleTicks counts those since the connection last had a request.
	idleTicks atomic.Int64
	dozing    atomic.Bool
	woken     chan struct{}
}

// doze comes before each read. It returns at once unless the connection is idle.
func (d *dozer) doze() {
	if d.idleTicks.Load() < ticksToDoze {
		return
	}
	d.dozing.Store(true)
	defer d.dozing.Store(false)
	select {
	case <-d.woken:
	case <-time.After(dozeTime):
	}
}

func (d *dozer) tick(requests int) {
	if requests > 0 {
		d.wake()
	} else {
		d.idleTicks.Add(1)
	}
}

func (d *dozer) wake() {
	if d.idleTicks.Swap(0) < ticksToDoze {
		return
	}
	select {
	case d.woken <- struct{}{}:
	default:
	}
}
