package load

import (
	"crypto/tls"

	"larchfield.example/unidose/client"
	"larchfield.example/unidose/internal/ops/operator"
	"larchfield.example/unidose/internal/setup/access"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/keys"
)

// Connect is operator.Connect with the deployment's own token.
func Connect(deployment *config.Deployment, connections int) (*client.Client, error) {
	return ConnectWith(deployment, client.Options{Connections: connections})
}

// ConnectWith is operator.ConnectWith with the deployment's own token.
func ConnectWith(deployment *config.Deployment, options client.Options) (_ *client.Client, err error) {
	if options.Token, err = access.Token(deployment.Dir); err != nil {
		return nil, err
	}
	generic, err := operator.ConnectWith(deployment, options)
	if err != nil {
		return nil, err
	}
	return client.Wrap(generic), nil
}

func credentials(deployment *config.Deployment) (token string, trust *tls.Config, err error) {
	if token, err = access.Token(deployment.Dir); err == nil {
		trust, err = keys.Trusting(deployment.Dir)
	}
	return token, trust, err
}

// LogsBySystem returns each system's action logs, one for each region: the file
// named for it, or else its stand-ins'.
func LogsBySystem(deployment *config.Deployment, named map[string]string) map[string][]string {
	logs := map[string][]string{}
	for _, system := range deployment.Systems {
		if system.Standin != nil {
			logs[system.Name] = append(logs[system.Name], system.ActionLog())
		}
	}
	for system, path := range named {
		logs[system] = []string{path}
	}
	return logs
}

// ActionLogs returns the path of each stand-in's action log, by system, for a
// deployment of one region.
func ActionLogs(deployment *config.Deployment) map[string]string {
	logs := map[string]string{}
	for _, system := range deployment.Systems {
		if system.Standin != nil {
			logs[system.Name] = system.ActionLog()
		}
	}
	return logs
}
