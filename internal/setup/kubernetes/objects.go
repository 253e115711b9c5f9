package kubernetes

import (
	"fmt"
	"maps"
	"strings"
)

// An object is any part of a manifest. Only an encoder turns it into text, so no value can become syntax.
type object = map[string]any

const (
	// user is the one in deploy/Containerfile.
	user       = 65532
	secretMode = 0o440

	zoneLabel = "topology.kubernetes.io/zone"
	hostLabel = "kubernetes.io/hostname"
)

// labels takes pairs of a key and a value.
func (c *Cluster) labels(pairs ...string) object {
	labels := object{"app.kubernetes.io/name": c.Prefix()}
	for i := 0; i < len(pairs); i += 2 {
		labels[pairs[i]] = pairs[i+1]
	}
	return labels
}

func (c *Cluster) selector(pairs ...string) object { return object{"matchLabels": c.labels(pairs...)} }

func (c *Cluster) object(apiVersion, kind, name string, fields object) object {
	whole := object{"apiVersion": apiVersion, "kind": kind, "metadata": object{"name": name, "namespace": c.Namespace, "labels": c.labels()}}
	maps.Copy(whole, fields)
	return whole
}

// A pod has one container, which runs the application's binary with no shell.
type pod struct {
	labels, spec, container object
	volumes, mounts         []object
}

func (c *Cluster) newPod(labels object, cpu, memory string, args ...string) *pod {
	command := []string{"/" + c.Deployment.App.Name}
	for _, arg := range args {
		command = append(command, strings.ReplaceAll(arg, "$", "$$")) // Or $(NAME) would be replaced by a variable.
	}
	return &pod{
		labels: labels,
		spec: object{
			"automountServiceAccountToken": false,
			"enableServiceLinks":           false,
			"securityContext": object{
				"runAsNonRoot": true, "runAsUser": user, "runAsGroup": user,
				"fsGroup": user, "fsGroupChangePolicy": "OnRootMismatch", "seccompProfile": object{"type": "RuntimeDefault"},
			},
		},
		container: object{
			"name": c.Prefix(), "image": c.Image, "imagePullPolicy": "IfNotPresent", "command": command,
			"resources":                object{"requests": object{"cpu": cpu, "memory": memory}},
			"securityContext":          object{"allowPrivilegeEscalation": false, "readOnlyRootFilesystem": true, "capabilities": object{"drop": []string{"ALL"}}},
			"terminationMessagePolicy": "FallbackToLogsOnError",
		},
	}
}

// mount takes no source for a volume that a StatefulSet claims.
func (p *pod) mount(name, at string, source object) {
	mount := object{"name": name, "mountPath": at}
	if source["secret"] != nil {
		mount["readOnly"] = true
	}
	if p.mounts = append(p.mounts, mount); source != nil {
		source["name"] = name
		p.volumes = append(p.volumes, source)
	}
}

func (p *pod) template() object {
	if p.mounts != nil {
		p.container["volumeMounts"], p.spec["volumes"] = p.mounts, p.volumes
	}
	p.spec["containers"] = []object{p.container}
	return object{"metadata": object{"labels": p.labels}, "spec": p.spec}
}

// statefulSet runs one pod, with a volume if it has a size. A changed manifest restarts
// nothing, since it would restart all of a cell's replicas at once.
func (c *Cluster) statefulSet(name string, p *pod, gib int) object {
	spec := object{
		"replicas": 1, "serviceName": name, "selector": object{"matchLabels": p.labels},
		"podManagementPolicy": "Parallel", "updateStrategy": object{"type": "OnDelete"},
	}
	if gib > 0 {
		// With a default left out, `kubectl apply --server-side` would take this for a change.
		spec["volumeClaimTemplates"] = []object{{
			"apiVersion": "v1", "kind": "PersistentVolumeClaim", "metadata": object{"name": "data"}, "spec": c.claim(gib), "status": object{"phase": "Pending"},
		}}
		p.mount("data", c.DataDir(), nil)
	}
	spec["template"] = p.template()
	return c.object("apps/v1", "StatefulSet", name, object{"spec": spec})
}

func (c *Cluster) claim(gib int) object {
	claim := object{"accessModes": []string{"ReadWriteOnce"}, "volumeMode": "Filesystem", "resources": object{"requests": object{"storage": fmt.Sprint(gib, "Gi")}}}
	if c.StorageClass != "" {
		claim["storageClassName"] = c.StorageClass
	}
	return claim
}

// jobSpec tries its pod again if that fails, and never once it has succeeded.
func jobSpec(p *pod) object {
	p.spec["restartPolicy"] = "Never"
	return object{"template": p.template()}
}
