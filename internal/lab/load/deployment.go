package load

import (
	"cmp"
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

// LogsBySystem returns each system's action logs, one for each region and instance: the file
// named for its label, or else its stand-in's.
func LogsBySystem(deployment *config.Deployment, named map[string]string) map[string][]string {
	return findLogs(deployment, named).paths
}

// actionLogs has each system's files, and the name of each file's instance.
type actionLogs struct {
	paths     map[string][]string
	instances map[string]string
}

func findLogs(deployment *config.Deployment, named map[string]string) actionLogs {
	logs := actionLogs{map[string][]string{}, map[string]string{}}
	for _, system := range deployment.Systems {
		if path := cmp.Or(named[system.Label()], system.ActionLog()); path != "" {
			logs.paths[system.Name], logs.instances[path] = append(logs.paths[system.Name], path), system.Instance
		}
	}
	return logs
}

// ActionLogs returns the paths of the stand-ins' action logs, by system.
func ActionLogs(deployment *config.Deployment) map[string][]string {
	return LogsBySystem(deployment, nil)
}
