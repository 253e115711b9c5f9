package kubernetes

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"

	"go.yaml.in/yaml/v3"

	"larchfield.example/unidose/internal/sys/durable"
)

// Dir returns the folder of the manifests of the deployment in dir.
func Dir(dir string) string { return filepath.Join(dir, "kubernetes") }

// Folders has the files of every pod.
type Folders struct {
	// Nodes is by the node's name.
	Nodes           map[string]Files
	Renewal, Backup Files
}

// Write replaces the manifests. Their names sort in the order in which they must be applied, and only one file has secrets.
func (c *Cluster) Write(folders Folders) error {
	failed := c.Check()
	if failed != nil {
		return failed
	}
	var secrets, nodes []object
	keep := func(owner string, files Files) {
		secret, err := c.secret(c.nameOf(owner), files)
		secrets, failed = append(secrets, secret), errors.Join(failed, err)
	}
	for _, node := range c.Deployment.Nodes("") {
		keep(node.Name, folders.Nodes[node.Name])
		objects, err := c.nodeObjects(node, folders.Nodes[node.Name])
		nodes, failed = append(nodes, objects...), errors.Join(failed, err)
	}
	keep(renewal, folders.Renewal)
	keep(backup, folders.Backup)
	if failed != nil {
		return failed
	}
	dir := Dir(c.Deployment.Dir)
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	for name, objects := range map[string][]object{
		"1-namespace.yaml": {c.namespace()},
		"2-secrets.yaml":   secrets,
		"3-nodes.yaml":     append(c.sharedObjects(), nodes...),
		"4-chores.yaml":    append(c.renewalObjects(folders.Renewal), c.backupObject(folders.Backup)),
	} {
		text, err := encode(objects)
		if err != nil {
			return err
		}
		if err := durable.Replace(filepath.Join(dir, name), bytes.NewReader(text)); err != nil {
			return err
		}
	}
	return nil
}

// namespace admits the markers' hostPath, which no stricter standard does.
func (c *Cluster) namespace() object {
	return object{"apiVersion": "v1", "kind": "Namespace", "metadata": object{
		"name": c.Namespace, "labels": object{"pod-security.kubernetes.io/enforce": "privileged"},
	}}
}

func encode(objects []object) ([]byte, error) {
	var text bytes.Buffer
	encoder := yaml.NewEncoder(&text)
	encoder.SetIndent(2)
	for _, o := range objects {
		if err := encoder.Encode(o); err != nil {
			return nil, err
		}
	}
	err := encoder.Close()
	return text.Bytes(), err
}
