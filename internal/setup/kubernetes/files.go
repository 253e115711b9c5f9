package kubernetes

import (
	"encoding/base64"
	"fmt"
	"maps"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/mapping"
)

// Files has what one pod needs of the deployment's folder, by the paths within it.
type Files map[string][]byte

// maxSecretBytes is the limit of Kubernetes.
const maxSecretBytes = 1 << 20

// NamedFiles sorts the files that the configuration names for a node. It returns those that are in the deployment's
// folder, and the folders of Settings.Secrets that have the others.
func (c *Cluster) NamedFiles(node config.Node) (own, mounts []string, err error) {
	d, folders := c.Deployment, slices.Sorted(maps.Keys(c.Secrets))
	for _, file := range c.filesReadBy(node) {
		mount := slices.IndexFunc(folders, func(folder string) bool { return strings.HasPrefix(file, folder+"/") })
		switch {
		case file == "":
		case filepath.IsLocal(file) || strings.HasPrefix(file, d.Dir+"/"):
			own = append(own, file)
		case mount >= 0:
			mounts = append(mounts, folders[mount])
		default:
			return nil, nil, fmt.Errorf("%s %s: its pod would lack %s: put that in %s, or list its folder under [secrets] in kubernetes.toml", node.Role, node.Name, file, d.Dir)
		}
	}
	slices.Sort(mounts)
	return own, slices.Compact(mounts), nil
}

func (c *Cluster) filesReadBy(node config.Node) (files []string) {
	d := c.Deployment
	if node.Cell != "" {
		for _, issuer := range d.Issuers {
			files = append(files, issuer.JWKSFile, issuer.CAFile)
		}
		if pair := d.Doors.TLS; pair != nil {
			files = append(files, pair.Cert, pair.Key)
		}
	}
	for _, system := range d.Fronted(node.Name) {
		if system.TLS != nil {
			files = append(files, system.TLS.CA, system.TLS.Identity)
		}
		files = append(files, system.Mapping, system.TokenFile)
		if m, err := mapping.Load(d.App, system); err == nil { // A shim says what is wrong with its mapping.
			files = slices.AppendSeq(files, maps.Values(m.SecretHeaders))
			if m.OAuth2 != nil {
				files = append(files, m.OAuth2.SecretFile, m.OAuth2.CA)
			}
		}
	}
	return files
}

var notPlain = regexp.MustCompile(`[^A-Za-z0-9.-]`)

// keyOf names a file in a Secret, which has no folders.
func keyOf(path string) string {
	key := notPlain.ReplaceAllString(path, "_")
	if strings.ReplaceAll(key, "_", "/") != path {
		return fmt.Sprintf("%016x", xxhash.Sum64String(path))
	}
	return key
}

func (c *Cluster) secret(name string, files Files) (object, error) {
	data, size := object{}, 0
	for path, text := range files {
		data[keyOf(path)] = base64.StdEncoding.EncodeToString(text)
		size += len(text)
	}
	if size > maxSecretBytes {
		return nil, fmt.Errorf("%s needs %d bytes of files, and a Secret holds %d", name, size, maxSecretBytes)
	}
	return c.object("v1", "Secret", name, object{"type": "Opaque", "data": data}), nil
}

// folderVolume shows those files of a Secret at their paths. A running pod sees no path that was not listed
// when it started, so the list may have some that are yet to come.
func folderVolume(secret string, paths ...string) object {
	slices.Sort(paths)
	var items []object
	for _, path := range slices.Compact(paths) {
		items = append(items, object{"key": keyOf(path), "path": path})
	}
	return object{"secret": object{"secretName": secret, "items": items, "optional": true, "defaultMode": secretMode}}
}
