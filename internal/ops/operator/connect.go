package operator

import (
	"crypto/tls"

	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/keys"
	"larchfield.example/unidose/once/onceclient"
)

// Connect returns a client for every cell of a deployment, with that many
// connections to each replica.
func Connect(deployment *config.Deployment, token string, connections int) (*onceclient.Client, error) {
	trust, err := keys.Trusting(deployment.Dir)
	if err != nil {
		return nil, err
	}
	return connect(deployment, token, connections, trust)
}

func connect(deployment *config.Deployment, token string, connections int, trust *tls.Config) (*onceclient.Client, error) {
	options := onceclient.Options{Token: token, TLS: trust, Connections: connections}
	options.Words = onceclient.Words{Tenant: deployment.App.Words.Tenant, Task: deployment.App.Words.Task}
	for _, cell := range deployment.Cells {
		options.Cells = append(options.Cells, cell.URLs())
	}
	return onceclient.New(options)
}
