package sim

import "time"

// idleFlush is how often a core with nothing to do is flushed.
const idleFlush = 10 * ms

// A program is what runs in a process.
type program interface {
	// boot starts it from its disk.
	boot()
	// advance tells it the time, and flush carries out what it wants done.
	advance()
	flush()
	// mend undoes the faults that are peculiar to it.
	mend()
}

// A process can be started, paused and killed.
type process struct {
	w       *world
	name    string
	index   int
	program program

	// leaving says that it has been told to prepare for a planned stop.
	up, paused, leaving bool
	// barred says that it can't be started: its machine is lost, or runs something else.
	barred bool
	// incarnation changes at every kill, which cancels all that the process had planned.
	incarnation int
	startedAt   time.Duration
	// inbox is what happened to it while it was paused.
	inbox     []func()
	flushDue  bool
	flushedAt time.Duration
	flushes   int
	drag      drag
}

func (w *world) newProcess(name string, program program) *process {
	p := &process{w: w, name: name, index: len(w.processes), program: program}
	w.processes = append(w.processes, p)
	return p
}

func (p *process) String() string { return p.name }

func (p *process) start() {
	if p.up || p.barred {
		return
	}
	p.w.logf("%s starts", p)
	p.up, p.startedAt = true, p.w.now
	p.program.boot()

	incarnation := p.incarnation
	var idle func()
	idle = func() {
		if p.incarnation != incarnation {
			return
		}
		if p.w.now-p.flushedAt >= idleFlush {
			p.flushedAt = p.w.now
			p.flush()
		}
		p.w.after(p.flushedAt+idleFlush-p.w.now, idle)
	}
	p.w.after(p.w.between(0, idleFlush), idle)
}

func (p *process) kill() {
	p.w.logf("%s dies", p)
	p.up, p.paused, p.leaving, p.inbox, p.flushDue = false, false, false, nil, false
	p.incarnation++
}

func (p *process) pause() {
	p.w.logf("%s pauses", p)
	p.paused = p.up
}

func (p *process) resume() {
	if !p.paused {
		return
	}
	p.w.logf("%s resumes", p)
	inbox := p.inbox
	p.paused, p.inbox = false, nil
	if p.w.chance(0.5) {
		p.flush() // It may act on the time before it has read any news.
	}
	for _, input := range inbox {
		p.do(input)
	}
}

// do gives the process an input. As in the real shells, several inputs may come
// before the next flush.
func (p *process) do(input func()) {
	switch {
	case !p.up:
	case p.paused:
		p.inbox = append(p.inbox, input)
	case p.stallLeft() > 0:
		p.after(p.stallLeft(), input)
	default:
		p.program.advance()
		input()
		p.flushSoon()
	}
}

func (p *process) flushSoon() {
	switch {
	case p.flushDue:
	case p.w.setup.busy == 0:
		p.flush()
	default:
		p.flushDue = true
		p.whileAlive(p.w.between(0, p.w.setup.busy), func() {
			p.flushDue = false
			p.flush()
		})
	}
}

func (p *process) flush() {
	if p.up && !p.paused && p.stallLeft() == 0 {
		p.flushedAt = p.w.now
		p.program.advance()
		p.program.flush()
	}
}

// whileAlive plans something that a pause does not hold up, but a kill cancels.
func (p *process) whileAlive(delay time.Duration, happen func()) {
	incarnation := p.incarnation
	p.w.after(delay, func() {
		if p.incarnation == incarnation {
			happen()
		}
	})
}

// after plans an input for this incarnation of the process.
func (p *process) after(delay time.Duration, input func()) {
	p.whileAlive(delay, func() { p.do(input) })
}

// sometimes runs a thorough check after one flush in verifyGap. A count that has gone
// wrong stays wrong, so to check after every one would only cost seeds.
func (p *process) sometimes(verify func()) {
	const verifyGap = 16
	if p.flushes++; p.flushes%verifyGap == 0 {
		verify()
	}
}
