package kubernetes

import (
	"fmt"
	"maps"
	"net"
	"regexp"
	"slices"
	"strconv"

	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/keys"
)

// smallVolumeGiB is for a shim or a stand-in.
const smallVolumeGiB = 10

// shimGraceSeconds lets a shim wait for the replies that it is owed, as its systemd unit does. It stops by itself within 5 s
// of its longest timing.call, which is an hour at most and may be raised while the pod runs.
const shimGraceSeconds = 61 * 60

// A listener is one of a node's ports. Its name is the same at every node of that kind, and its number is not.
type listener struct{ name, address string }

func (l listener) port() int {
	_, text, _ := net.SplitHostPort(l.address) // validated with the deployment
	port, _ := strconv.Atoi(text)
	return port
}

var portNamePattern = regexp.MustCompile(`^[a-z][a-z0-9]{0,14}$`)

func (c *Cluster) listenersOf(node config.Node) (listeners []listener) {
	d := c.Deployment
	if _, machine, err := d.Machine(node.Name); err == nil {
		listeners = []listener{{"api", machine.API}, {"peer", machine.Peer}}
		for i, own := range d.App.Config.Ports {
			name := own.Key
			if !portNamePattern.MatchString(name) {
				name = fmt.Sprint("own-", i)
			}
			listeners = append(listeners, listener{name, machine.Ports[own.Key]})
		}
	}
	for _, system := range d.Systems {
		if system.Standin != nil && system.Standin.Name == node.Name && !system.IsReal() {
			listeners = append(listeners, listener{fmt.Sprint("system-", len(listeners)), system.Address})
		}
		for _, shim := range system.Shims {
			if shim.Name == node.Name {
				listeners = []listener{{"monitor", shim.Monitor}}
			}
		}
	}
	return slices.DeleteFunc(listeners, func(l listener) bool { return l.address == "" })
}

func servicePorts(listeners []listener) (ports []object) {
	for _, l := range listeners {
		ports = append(ports, object{"name": l.name, "port": l.port(), "targetPort": l.name})
	}
	return ports
}

// nodeObjects returns all that runs a node, but for its Secret.
func (c *Cluster) nodeObjects(node config.Node, files Files) ([]object, error) {
	name, listeners := c.nameOf(node.Name), c.listenersOf(node)
	p, gib := c.newPod(c.labels("node", node.Name), "100m", "256Mi", string(node.Role), c.folder(), node.Name), smallVolumeGiB
	p.mount("folder", c.folder(), folderVolume(name, append(slices.Collect(maps.Keys(files)), keys.RevokedFile(""), keys.RenewedFile("", node.Name))...))
	_, mounts, err := c.NamedFiles(node)
	for i, folder := range mounts {
		p.mount(fmt.Sprint("own-", i), folder, object{"secret": object{"secretName": c.Secrets[folder], "defaultMode": secretMode}})
	}
	var objects []object
	switch node.Role {
	case config.RoleReplica, config.RoleSpare:
		gib = c.VolumeGiB
		c.makeReplica(p, node)
		objects = append(objects, c.anchor(node))
	case config.RoleShim:
		p.labels["shim-of"] = systemLabel(node.System)
		p.spec["nodeSelector"] = object{zoneLabel: c.zoneOfShim(node)}
		p.spec["terminationGracePeriodSeconds"] = shimGraceSeconds
		if len(listeners) > 0 {
			addProbes(p, "monitor", "HTTP")
		}
	}
	if len(listeners) > 0 {
		var ports []object
		for _, l := range listeners {
			ports = append(ports, object{"name": l.name, "containerPort": l.port()})
		}
		p.container["ports"] = ports
		// A replica must reach its peers to become ready. The Service has an IP address, so no cache of names outlives a pod.
		objects = append(objects, c.object("v1", "Service", name, object{"spec": object{
			"selector": c.labels("node", node.Name), "ports": servicePorts(listeners), "publishNotReadyAddresses": true,
		}}))
	}
	return append(objects, c.statefulSet(name, p, gib)), err
}

func (c *Cluster) makeReplica(p *pod, node config.Node) {
	maps.Copy(p.labels, object{"role": "replica", "cell": node.Cell, "seat": node.Name})
	p.container["resources"] = object{"requests": object{"cpu": "500m", "memory": "2Gi"}}
	p.mount("markers", markersMount, object{"hostPath": object{"path": "/dev/shm", "type": "Directory"}})
	p.spec["nodeSelector"] = object{zoneLabel: node.Zone}
	p.spec["affinity"] = object{
		// If it has no anchor, Kubernetes lets a pod that matches its own term go anywhere.
		"podAffinity": c.beside("seat", node.Name),
		"podAntiAffinity": object{"preferredDuringSchedulingIgnoredDuringExecution": []object{{
			"weight": 100, "podAffinityTerm": object{"labelSelector": c.selector("cell", node.Cell), "topologyKey": hostLabel},
		}}},
	}
	addProbes(p, "api", "HTTPS")
}

// An anchor is an idle pod that joins a replica's, and stays on that host when the replica's is deleted.
// The next one must then go there too, and finds its marker. A drain removes both.
func (c *Cluster) anchor(node config.Node) object {
	p := c.newPod(c.labels("anchor-of", node.Name, "seat", node.Name), "1m", "32Mi", "pod", "anchor")
	p.spec["affinity"] = object{"podAffinity": c.beside("node", node.Name)}
	// In a drain it must go first. A pod that it has once kept from a host is tried again only after minutes.
	p.spec["terminationGracePeriodSeconds"] = 0
	return c.object("apps/v1", "Deployment", c.nameOf(node.Name)+"-anchor", object{"spec": object{
		"replicas": 1, "selector": object{"matchLabels": p.labels}, "template": p.template(),
	}})
}

func (c *Cluster) beside(key, value string) object {
	return object{"requiredDuringSchedulingIgnoredDuringExecution": []object{{"labelSelector": c.selector(key, value), "topologyKey": hostLabel}}}
}

// addProbes allows a day for a start, which may have to convert or mend a disk.
func addProbes(p *pod, port, scheme string) {
	probe := func(path string, everyS, failures int) object {
		return object{"httpGet": object{"path": path, "port": port, "scheme": scheme}, "periodSeconds": everyS, "timeoutSeconds": 5, "failureThreshold": failures}
	}
	p.container["startupProbe"] = probe("/healthz", 2, 43_200)
	p.container["livenessProbe"] = probe("/healthz", 10, 12)
	p.container["readinessProbe"] = probe("/readyz", 2, 2)
}

// zoneOfShim deals each system's shims to the first cell's zones, each system from another zone on.
func (c *Cluster) zoneOfShim(node config.Node) string {
	d := c.Deployment
	var zones []string
	for _, replica := range d.Cells[0].Replicas {
		zones = append(zones, replica.Zone)
	}
	zones = slices.Compact(slices.Sorted(slices.Values(zones)))
	rank := slices.IndexFunc(d.Fronted(node.Name)[0].Shims, func(shim config.Shim) bool { return shim.Name == node.Name })
	return zones[(slices.Index(d.App.Systems(), node.System)+rank)%len(zones)]
}

func systemLabel(system string) string { return notPlain.ReplaceAllString(system, "-") }

// sharedObjects returns the clients' Service and the disruption budgets.
func (c *Cluster) sharedObjects() []object {
	d := c.Deployment
	doors := slices.DeleteFunc(c.listenersOf(d.Nodes("")[0]), func(l listener) bool { return l.name == "peer" })
	objects := []object{c.object("v1", "Service", c.Prefix(), object{"spec": object{"selector": c.labels("role", "replica"), "ports": servicePorts(doors)}})}
	budget := func(name string, spec object) {
		objects = append(objects, c.object("policy/v1", "PodDisruptionBudget", c.nameOf(name), object{"spec": spec}))
	}
	// A spare is ready only while it holds a name, so this counts the replicas that serve.
	for _, cell := range d.Cells {
		budget("cell-"+cell.Name, object{"selector": c.selector("cell", cell.Name), "minAvailable": config.CellSize - 1})
	}
	// No shim is ready while its system is away, and that must not hold up a drain.
	for _, system := range d.App.Systems() {
		label := systemLabel(system)
		budget("shims-"+label, object{"selector": c.selector("shim-of", label), "maxUnavailable": 1, "unhealthyPodEvictionPolicy": "AlwaysAllow"})
	}
	return objects
}
