package replicad

import (
	"log/slog"

	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/sys/room"
	"larchfield.example/unidose/internal/sys/sleep"
)

// The state's files are added up only at every so many readings of the disk, since there may be thousands.
const readingsPerUse = 20

// Room returns how the replica's disk stood a moment ago.
func (n *Node) Room() room.Reading { return *n.room.Load() }

// measureRoom reports whether the disk has room to spare. One that can't be measured is as it was.
func (n *Node) measureRoom(use room.Use) (spare bool) {
	earlier := n.Room()
	reading, _ := n.store.MeasureRoom(use, earlier)
	if n.room.Store(&reading); reading.State != earlier.State {
		slog.Warn("the room on the disk is now "+reading.State, "free_mib", reading.FreeBytes>>20, "full_below_mib", reading.SpareBytes>>20)
	}
	return reading.State != room.Full
}

// watchRoom takes the first reading before the core can tell anyone that it has room.
func (n *Node) watchRoom() (watch func()) {
	n.room.Store(&room.Reading{State: room.Ample})
	use := n.store.Use()
	told := n.measureRoom(use)
	n.core.NoteRoom(told)
	return func() {
		for readings := 1; sleep.For(n.ctx, replica.TickInterval); readings++ {
			if readings%readingsPerUse == 0 {
				use = n.store.Use()
			}
			if spare := n.measureRoom(use); spare != told {
				told = spare
				n.loop.Post(func() { n.core.NoteRoom(spare) })
			}
		}
	}
}
