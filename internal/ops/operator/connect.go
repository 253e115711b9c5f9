package operator

import (
	"errors"
	"fmt"

	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/keys"
	"larchfield.example/unidose/once/onceclient"
)

// Connect returns a client for every cell of a deployment, with that many
// connections to each replica.
func Connect(deployment *config.Deployment, token string, connections int) (*onceclient.Client, error) {
	return ConnectWith(deployment, onceclient.Options{Token: token, Connections: connections})
}

// ConnectWith is Connect with more options. It fills in those that the deployment knows.
func ConnectWith(deployment *config.Deployment, options onceclient.Options) (_ *onceclient.Client, err error) {
	if options.TLS == nil {
		if options.TLS, err = keys.Trusting(deployment.Dir); err != nil {
			return nil, err
		}
	}
	options.Words = onceclient.Words{Tenant: deployment.App.Words.Tenant, Task: deployment.App.Words.Task, Subject: deployment.App.Words.Subject}
	for _, cell := range deployment.Cells {
		options.Cells = append(options.Cells, cell.MachineURLs())
	}
	return onceclient.New(options)
}

// NameUnreached adds to an error the names of the cells that a list lacks, if that is what it says.
func NameUnreached(deployment *config.Deployment, err error) error {
	unreached, _ := errors.AsType[*onceclient.UnreachedError](err)
	for _, cell := range deployment.Cells {
		if unreached.Lacks(cell.Replicas[0].URL()) {
			err = fmt.Errorf("cell %s is left out: %w", cell.Name, err)
		}
	}
	return err
}
