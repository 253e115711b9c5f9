package transport

import (
	"context"
	"log/slog"
	"slices"

	"larchfield.example/unidose/internal/setup/keys"
)

// A Dialer keeps connections to nodes whose addresses may change. It is not safe for concurrent use.
type Dialer struct {
	ctx      context.Context
	identity *keys.Identity
	dialled  map[string]dialled
}

type dialled struct {
	address string
	stop    context.CancelFunc
}

// NewDialer returns one that dials until ctx ends.
func NewDialer(ctx context.Context, identity *keys.Identity) *Dialer {
	return &Dialer{ctx, identity, map[string]dialled{}}
}

// Keep dials the node at that address from now on. A link to its earlier address lasts until
// the new one takes its place, so a mistyped address cuts nothing that works.
func (d *Dialer) Keep(name, address string, handle func(*Conn)) {
	if was, known := d.dialled[name]; was.address == address {
		return
	} else if known {
		slog.Info("a node has a new address", "name", name, "address", address)
		was.stop()
	}
	ctx, stop := context.WithCancel(d.ctx)
	d.dialled[name] = dialled{address, stop}
	go Keep(ctx, d.identity, name, address, handle)
}

// KeepOnly stops dialing all nodes but those. The links stay.
func (d *Dialer) KeepOnly(names ...string) {
	for name, was := range d.dialled {
		if !slices.Contains(names, name) {
			was.stop()
			delete(d.dialled, name)
		}
	}
}
