package operator

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/once/onceclient"
)

// Settings returns those that a cell goes by.
func Settings(ctx context.Context, replicas *onceclient.Client, cell *config.Cell) (*wire.Settings, error) {
	settings := &wire.Settings{}
	return settings, readFromCell(ctx, replicas, cell, "/v1/settings", settings)
}

func readFromCell(ctx context.Context, replicas *onceclient.Client, cell *config.Cell, path string, into proto.Message) error {
	var body json.RawMessage
	if err := replicas.DoInCell(ctx, cell.Replicas[0].URL(), http.MethodGet, path, nil, &body); err != nil {
		return fmt.Errorf("cell %s: %w", cell.Name, err)
	}
	return protojson.Unmarshal(body, into)
}
