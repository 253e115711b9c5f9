package survey

import (
	"fmt"
	"slices"
	"strings"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/sys/room"
)

// RoomNote says how much is left of a disk that is low or full, and is otherwise empty.
func (r Report) RoomNote() string {
	left := r.Status.Room
	if left.State != room.Low && left.State != room.Full {
		return ""
	}
	return fmt.Sprintf("disk space is %s: %d MiB free, and new work needs %d", left.State, left.FreeBytes>>20, left.SpareBytes>>20)
}

// WarnOfRoom returns "" unless one of the cell's disks is running out, and the cell still takes new tasks.
func WarnOfRoom(a *app.Definition, reports []Report, cell string) string {
	if low := disksThatAre(reports, cell, room.Low, room.Full); low != "" && !DisksAreFull(reports, cell) {
		return fmt.Sprintf(a.Say("Warning: disk space is low on %s. Make room, or cell %s will refuse new {task}s once fewer than three replicas have any to spare."), low, cell)
	}
	return ""
}

// DisksAreFull reports whether the cell refuses new tasks for want of room.
func DisksAreFull(reports []Report, cell string) bool {
	return slices.ContainsFunc(reports, func(r Report) bool { return r.Node.Cell == cell && r.Status.Serving && r.Status.DisksFull })
}

func refusalForRoom(a *app.Definition, reports []Report, cell string) error {
	if !DisksAreFull(reports, cell) {
		return nil
	}
	return fmt.Errorf(a.Say("cell %s refuses new {task}s, since fewer than three replicas have room to spare on their disks (full: %s): make room there, and it goes on by itself"),
		cell, disksThatAre(reports, cell, room.Full))
}

func disksThatAre(reports []Report, cell string, states ...string) string {
	var names []string
	for _, r := range reports {
		if r.Node.Cell == cell && slices.Contains(states, r.Status.Room.State) {
			names = append(names, r.Node.Name)
		}
	}
	return strings.Join(names, ", ")
}
