package wire

// A shim may front thousands of instances, so neither it nor a replica repeats what it has said of them.
// But messages may be lost. So each has the serial number of the latest one that had news, and
// a listener that finds a gap asks to be told all. Each end of a link has a Teller and a Listener.

// Teller numbers the messages that go one way over a link.
type Teller struct {
	serial  uint32
	toldAll bool
}

// NewTeller returns one that owes all. The number must differ from those of earlier tellers to
// the same listener, which might miss the first message.
func NewTeller(random uint64) Teller { return Teller{serial: uint32(random)} }

// OwesAll reports whether the next message must list everything.
func (t *Teller) OwesAll() bool { return !t.toldAll }

// Asked notes that the listener wants all.
func (t *Teller) Asked() { t.toldAll = false }

// Tell returns the serial number for a message, which lists everything if that was owed.
func (t *Teller) Tell(hasNews bool) uint32 {
	if t.toldAll = true; hasNews {
		t.serial++
	}
	return t.serial
}

// Latest is the serial number for a message that has no news, even if all is owed.
func (t *Teller) Latest() uint32 { return t.serial }

// Listener follows a Teller. The zero value has heard nothing.
type Listener struct {
	serial   uint32
	heardAll bool
}

// Hear takes a message's serial number, and whether it lists everything or anything.
func (l *Listener) Hear(serial uint32, all, hasNews bool) {
	if hasNews {
		l.serial++
	}
	l.serial, l.heardAll = serial, all || l.heardAll && serial == l.serial
}

// Lacks reports whether it may have missed news.
func (l *Listener) Lacks() bool { return !l.heardAll }

// Forget makes it lack all.
func (l *Listener) Forget() { l.heardAll = false }
