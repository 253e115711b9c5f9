package replicad

import (
	"log/slog"

	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/setup/keys"
	"larchfield.example/unidose/internal/setup/layout"
)

// readRevocations puts into force those that the cell has recorded since the last call,
// whether they came in an entry, in a snapshot or from this replica's own disk.
func (n *Node) readRevocations() {
	engine := n.core.Engine()
	count := engine.ActCount()
	if count <= n.actsRead {
		return
	}
	for encoded := range engine.ActsAfter(n.actsRead) {
		act := &wire.Act{}
		err := act.UnmarshalVT(encoded)
		if err == nil {
			err = n.identity.Learn(act.GetRevokeKeys().GetList())
		}
		if err != nil {
			slog.Error("an act in the log has no effect on any key", "by", act.By, "error", err)
		}
	}
	n.actsRead = count
}

// Identity returns the replica's own keys.
func (n *Node) Identity() *keys.Identity { return n.identity }

// Holdings returns the key that this replica holds, and those that its shims say they do.
func (n *Node) Holdings() *wire.Holdings {
	view := n.identity.View()
	holdings := &wire.Holdings{List: []*wire.Holding{view.Holding()}}
	holdings.List[0].OldPlacement = layout.HasOldPlacement(n.deployment, view)
	shims := n.Deployment().ShimsOf(n.cell.Name)
	n.loop.Call(func() {
		holdings.List[0].Recovering = n.core.Status().Role == replica.Recovering
		for _, shim := range shims {
			if holding := n.links.Holding(shim); holding != nil {
				holdings.List = append(holdings.List, holding)
			}
		}
	})
	return holdings
}
