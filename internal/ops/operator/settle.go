package operator

import (
	"context"
	"errors"
	"fmt"

	"larchfield.example/unidose/internal/node/connector"
	"larchfield.example/unidose/internal/setup/config"
)

// ErrNoSettle is why an instance is not asked about a call.
var ErrNoSettle = errors.New("it lacks settle")

// A Settler asks the instance with that label whether it has performed a call, which is void from then on if not.
type Settler func(ctx context.Context, label, call string) (performed bool, err error)

// SettleDirectly reaches the cell's instances from this machine, since a fenced cell has its shims send nothing.
func SettleDirectly(d *config.Deployment, cell string) Settler {
	return func(ctx context.Context, label, call string) (performed bool, err error) {
		system, err := d.SystemOf(label, cell)
		if err != nil {
			return false, err
		}
		if !system.Settle {
			return false, ErrNoSettle
		}
		outside, err := connector.APIs{}.Connector(d, system)
		if err != nil {
			return false, err
		}
		reply, bad, _ := outside.Ask(ctx, call, func(*connector.BadReply) { performed = true })
		switch {
		case performed, bad != nil && bad.Performed:
			return true, nil
		case reply == nil:
			return false, fmt.Errorf("no answer came from %s", system.Address)
		}
		return len(reply.Body) > 0, nil
	}
}
