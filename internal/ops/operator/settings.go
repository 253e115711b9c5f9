package operator

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"

	"google.golang.org/protobuf/encoding/protojson"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/once/onceclient"
)

// Settings returns those that a cell goes by.
func Settings(ctx context.Context, replicas *onceclient.Client, cell *config.Cell) (*wire.Settings, error) {
	var body json.RawMessage
	if err := replicas.DoInCell(ctx, cell.Replicas[0].URL(), http.MethodGet, "/v1/settings", nil, &body); err != nil {
		return nil, fmt.Errorf("cell %s: %w", cell.Name, err)
	}
	settings := &wire.Settings{}
	return settings, protojson.Unmarshal(body, settings)
}
