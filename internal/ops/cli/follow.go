package cli

import (
	"context"
	"encoding/json"
	"log/slog"
	"time"

	"github.com/spf13/cobra"

	"larchfield.example/unidose/internal/ops/follow"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/once/onceclient"
)

// A follower outlives authorities, keys, addresses and tokens, so it reads them again before a read once they are this old.
const maxClientAge = 5 * time.Second

// Following says whose events a command follows, and what becomes of each.
type Following struct {
	Tenant string
	// Folder is its own, and keeps how far it has come.
	Folder string
	// Deliver returns nil only once the event has been taken.
	Deliver func(ctx context.Context, event json.RawMessage) error
}

// Follow is Connect for a command that delivers events until it is stopped. open is given the application's own settings.
func (p *Program) Follow(cmd *cobra.Command, open func(sections any) (Following, error)) {
	p.operateAtLength(cmd, func(ctx context.Context, deployment *config.Deployment, replicas *onceclient.Client, patience time.Duration) error {
		following, err := open(deployment.Sections)
		if err != nil {
			return err
		}
		connectedAt := time.Now()
		defer func() { replicas.Close() }()
		read := func(ctx context.Context, q onceclient.EventQuery) (onceclient.EventPage[json.RawMessage], error) {
			if time.Since(connectedAt) > maxClientAge {
				if _, renewed, err := p.connectFrom(cmd, deployment.Dir, patience); err != nil {
					slog.Warn("could not read the folder again, and goes on by what it had", "error", err)
				} else {
					replicas.Close()
					replicas = renewed
				}
				connectedAt = time.Now()
			}
			ctx, cancel := context.WithTimeout(ctx, max(patience, 2*minStraggling))
			defer cancel()
			return onceclient.EventsAs[json.RawMessage](ctx, replicas, following.Tenant, q)
		}
		return (&follow.Follower{Folder: following.Folder, Read: read, Deliver: following.Deliver, TaskField: deployment.App.Say("{task}_id")}).Run(ctx)
	})
	cmd.Flag("patience").Usage = "how long a cell may be silent before that is logged"
}
