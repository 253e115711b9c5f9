package connector

import (
	"errors"
	"strings"
	"sync"
	"time"
)

// maxPause is as long as a cell waits for any Retry-After.
const maxPause = 5 * time.Minute

var errPaused = errors.New("it was not sent, since the system has asked for a pause")

// pauses heeds the Retry-After of a lookup or a redelivery. A cell hears nothing of those but their replies.
// It is safe for concurrent use.
type pauses struct{ calls sync.Map }

func (p *pauses) add(call string, wait time.Duration) {
	if wait == 0 {
		return
	}
	call = strings.Clone(call)
	p.calls.Store(call, nil)
	time.AfterFunc(min(wait, maxPause), func() { p.calls.Delete(call) })
}

func (p *pauses) holds(call string) bool {
	_, held := p.calls.Load(call)
	return held
}
