package operator

import (
	"crypto/tls"

	"larchfield.example/unidose/client"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/keys"
)

// Connect returns a client for every cell of a deployment, with that many
// connections to each replica.
func Connect(deployment *config.Deployment, token string, connections int) (*client.Client, error) {
	trust, err := keys.Trusting(deployment.Dir)
	if err != nil {
		return nil, err
	}
	return connect(deployment, token, connections, trust)
}

func connect(deployment *config.Deployment, token string, connections int, trust *tls.Config) (*client.Client, error) {
	options := client.Options{Token: token, TLS: trust, Connections: connections}
	for _, cell := range deployment.Cells {
		options.Cells = append(options.Cells, cell.URLs())
	}
	return client.New(options)
}
