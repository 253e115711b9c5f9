package replica

import (
	"cmp"

	"larchfield.example/unidose/internal/core/wire"
)

// A charter is one replica's share of the right to found its cell. Each disk is given one when the cell
// is laid out, and never again. It moves into the log's head, so it is lost with the log, and it is spent
// once the replica has applied the entry that founds the cell.
//
// It takes three to found a cell that serves. A cell that has served had its first entry on three disks.
// So if three disks still have charters, one of them has that entry too, and no leader founds it again.
// With three that have none, the cell begins fenced: see engine/founding.go.

// chartered goes by the marker too. Only a replica of a founded cell leaves one, so the disk is then an old copy.
func (s Saved) chartered() bool {
	switch {
	case s.Marker != nil:
		return false
	case s.Head != nil:
		return s.Head.Chartered
	}
	return s.Charter
}

func (r *Replica) chartered() bool { return r.hadCharter && !r.view.hasSettings }

// addFounding makes the entry the one that founds the cell, unless the log has an earlier one. It
// reports false while it hears neither three replicas with charters, nor three without.
func (r *Replica) addFounding(entry *wire.Entry) bool {
	holding := map[bool]int{r.chartered(): 1}
	for _, peer := range r.heard() {
		holding[peer.heartbeat.Chartered]++
	}
	entry.Settings, entry.Instances, entry.FirstWindows = r.Settings, r.Instances, r.FirstWindows
	own := r.Rules.Versions()
	entry.FirstVersion = cmp.Or(r.FirstVersion, own.GetNewest()).Meet(own.GetNewest()).Join(own.GetOldest())
	entry.Unchartered = holding[true] < quorum
	return max(holding[true], holding[false]) >= quorum
}
