package connector

import (
	"strings"
	"sync"
	"time"
)

// followedUpFor is far longer than a shim keeps the socket of a call that hangs.
const followedUpFor = time.Hour

// followedUp has the calls that were lately looked up or redelivered. It is safe for concurrent use.
type followedUp struct{ timers sync.Map }

func (f *followedUp) add(call string) {
	call = strings.Clone(call)
	timer := time.AfterFunc(followedUpFor, func() { f.timers.Delete(call) })
	if earlier, had := f.timers.Swap(call, timer); had {
		earlier.(*time.Timer).Stop()
	}
}

func (f *followedUp) has(call string) bool {
	_, has := f.timers.Load(call)
	return has
}
