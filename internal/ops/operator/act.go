package operator

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"

	"google.golang.org/protobuf/encoding/protojson"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/once/onceclient"
)

// Act gives one cell a command, and returns once it has taken effect. An act with no id gets a new one.
func Act(ctx context.Context, replicas *onceclient.Client, cell *config.Cell, act *wire.Act) error {
	act.Id = cmp.Or(act.Id, rand.Uint64()|1)
	body, err := protojson.Marshal(act)
	if err == nil {
		err = replicas.DoInCell(ctx, cell.Replicas[0].URL(), http.MethodPost, "/v1/acts", json.RawMessage(body), nil)
	}
	if err != nil {
		return fmt.Errorf("cell %s: %w", cell.Name, err)
	}
	return nil
}

// Acts returns all of a cell's acts, oldest first.
func Acts(ctx context.Context, replicas *onceclient.Client, cell *config.Cell) (acts []*wire.Act, err error) {
	for {
		var page []json.RawMessage
		if err := replicas.DoInCell(ctx, cell.Replicas[0].URL(), http.MethodGet, fmt.Sprint("/v1/acts?after=", len(acts)), nil, &page); err != nil {
			return nil, fmt.Errorf("cell %s: %w", cell.Name, err)
		}
		if len(page) == 0 {
			return acts, nil
		}
		for _, listed := range page {
			act := &wire.Act{}
			if err := protojson.Unmarshal(listed, act); err != nil {
				return nil, err
			}
			acts = append(acts, act)
		}
	}
}
