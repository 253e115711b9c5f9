package engine

import (
	"unidose/internal/prefetch"
	"unidose/internal/wire"
)

// fetchAhead starts to bring the tasks that an entry's replies are for into the
// processor's cache. Each has lain idle for a whole call, and following its pointers
// one by one would be half of the engine's time. So each pass asks for what the one
// before has made known, for all the tasks at once.
func (e *Engine) fetchAhead(entry *wire.Entry) {
	tasks := e.fetching[:0]
	for _, proposal := range entry.Proposals {
		for _, command := range proposal.Commands {
			if reply := command.GetReply(); reply != nil {
				if task := e.taskOfCall(reply.Call); task != nil {
					prefetch.Pointee(task)
					tasks = append(tasks, task)
				}
			}
		}
	}
	for _, task := range tasks {
		prefetch.Slice(task.calls)
		prefetch.Slice(task.Calls)
		prefetch.Slice(task.Request)
		prefetch.Slice(task.replies[:cap(task.replies)])
		prefetch.String(task.key)
		prefetch.Pointee(task.program)
	}
	for _, task := range tasks {
		task.subject.fetchAhead()
		for i := range task.calls {
			task.calls[i].claim.fetchAhead()
		}
	}
	e.fetching = tasks
}

func (c *claim) fetchAhead() {
	if c.lane != nil {
		prefetch.Pointee(c.lane)
		prefetch.Pointee(c.ahead)
		prefetch.Pointee(c.behind)
	}
}
