package kubernetes

import (
	"errors"
	"fmt"
	"net"
	"strings"

	"larchfield.example/unidose/internal/setup/config"
)

// MarkerDir is in the host's memory, which the pod mounts. So a marker outlives its pod but not
// its boot, and is in no volume that could be cloned or restored with the disk.
func (c *Cluster) MarkerDir() string { return markersMount + "/" + c.Prefix() + "-pods" }

const markersMount = "/host-shm"

// maxNameBytes leaves room for what Kubernetes adds to the name of a StatefulSet or a CronJob.
const maxNameBytes = 52

// Prefix begins the name of every object, and is that of the clients' Service.
func (c *Cluster) Prefix() string {
	return strings.ToLower(strings.ReplaceAll(c.Deployment.App.Name, "_", "-"))
}

// nameOf is shared by the Service, the Secret and the StatefulSet of a node or a chore.
func (c *Cluster) nameOf(node string) string { return c.Prefix() + "-" + node }

// Address returns the host at which other pods reach a node.
func (c *Cluster) Address(node string) string { return c.nameOf(node) + "." + c.Namespace + ".svc" }

// ClientHosts returns those at which clients reach any replica. The last is for `kubectl port-forward`.
func (c *Cluster) ClientHosts() []string {
	short := c.Prefix() + "." + c.Namespace
	return []string{c.Prefix(), short, short + ".svc", short + ".svc.cluster.local", "localhost"}
}

// DataDir is where each pod mounts its volume.
func (c *Cluster) DataDir() string { return "/var/lib/" + c.Deployment.App.Name }

// folder is where each pod finds its part of the deployment's folder.
func (c *Cluster) folder() string { return "/etc/" + c.Deployment.App.Name }

// Check reports what keeps the deployment from running as pods.
func (c *Cluster) Check() (err error) {
	d := c.Deployment
	if d.MarkerDir != c.MarkerDir() {
		err = fmt.Errorf("marker_dir: on Kubernetes it must be %q, which outlives a pod", c.MarkerDir())
	}
	for _, node := range d.Nodes("") {
		err = errors.Join(err, c.checkNode(node))
	}
	return err
}

func (c *Cluster) checkNode(node config.Node) error {
	at, name := fmt.Sprintf("%s %s: ", node.Role, node.Name), c.nameOf(node.Name)
	switch data := c.DataDir() + "/" + node.Name; {
	case len(name) > maxNameBytes || !labelPattern.MatchString(name):
		return fmt.Errorf("%s%q can't name a StatefulSet, which takes up to %d of a-z, 0-9 and -", at, name, maxNameBytes)
	case node.Host != node.Name:
		return fmt.Errorf("%shost: on Kubernetes it must be %q", at, node.Name)
	case node.Data != data:
		return fmt.Errorf("%sdata: on Kubernetes it must be %q, which is on its volume", at, data)
	case node.Zone != "" && !labelPattern.MatchString(node.Zone):
		return fmt.Errorf("%szone: %q can't be the value of a label", at, node.Zone)
	}
	for _, listener := range c.listenersOf(node) {
		if host, _, _ := net.SplitHostPort(listener.address); host != c.Address(node.Name) {
			return fmt.Errorf("%son Kubernetes it is reached at %s, and not at %s", at, c.Address(node.Name), host)
		}
	}
	_, _, err := c.NamedFiles(node)
	return err
}
