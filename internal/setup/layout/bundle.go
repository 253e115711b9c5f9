package layout

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"larchfield.example/unidose/internal/setup/access"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/keys"
	"larchfield.example/unidose/internal/setup/mapping"
)

// BundleDir returns the folder that holds all that one host needs of the
// deployment in dir. It is a deployment's folder itself.
func BundleDir(dir, host string) string { return filepath.Join(dir, "bundles", host) }

// WriteBundles brings each host's bundle up to date, and counts them. A bundle has
// its own nodes' keys, with that of doors.tls if they serve clients, and never the authority's key or a client's token.
func WriteBundles(d *config.Deployment) (int, error) {
	files := map[string][]string{}
	for _, node := range d.Nodes("") {
		if node.Host == "" {
			continue
		}
		if files[node.Host] == nil {
			files[node.Host] = []string{keys.CAFile(d.Dir), PlacementFile(d.Dir)}
			for _, optional := range []string{keys.RevokedFile(d.Dir), versionFile(d.Dir), filepath.Join(d.Dir, recreatedFile)} {
				if _, err := os.Stat(optional); !errors.Is(err, fs.ErrNotExist) {
					files[node.Host] = append(files[node.Host], optional)
				}
			}
		}
		key := keys.NodeFile(d.Dir, node.Name)
		if _, err := os.Stat(key); node.Role != config.RoleStandin || !errors.Is(err, fs.ErrNotExist) {
			files[node.Host] = append(files[node.Host], key)
		}
		if node.Role == config.RoleShim {
			files[node.Host] = append(files[node.Host], systemFilesOf(d, node.Name)...)
		}
		if node.Cell != "" {
			files[node.Host] = append(files[node.Host], access.DigestsFile(d.Dir))
			if pair := d.Doors.TLS; pair != nil {
				files[node.Host] = append(files[node.Host], inFolder(d, pair.Cert, pair.Key)...)
			}
		}
	}
	for host, paths := range files {
		for _, path := range append(paths, d.File()) {
			if err := copyInto(BundleDir(d.Dir, host), d.Dir, path); err != nil {
				return 0, err
			}
		}
	}
	if err := writeManifests(d, files); err != nil {
		return 0, err
	}
	return len(files), errors.Join(dropOthers(d.Dir, keysDir, files), dropOthers(d.Dir, calleesDir, files))
}

// systemFilesOf returns those that a shim needs and the deployment's folder has. A mapping's secrets are never copied.
func systemFilesOf(d *config.Deployment, shim string) (files []string) {
	for _, system := range d.Fronted(shim) {
		files = append(files, system.CalleeFiles()...)
		if system.Mapping == "" {
			continue
		}
		files = append(files, system.Mapping)
		for _, neighbour := range mapping.Neighbours(d, system) { // It compares its lookups with theirs.
			files = append(files, neighbour.Mapping)
		}
	}
	return inFolder(d, files...)
}

// inFolder returns those of the files that the deployment's folder has.
func inFolder(d *config.Deployment, files ...string) []string {
	slices.Sort(files)
	return slices.DeleteFunc(slices.Compact(files), func(file string) bool {
		_, err := os.Stat(file)
		return err != nil || !strings.HasPrefix(file, d.Dir+string(filepath.Separator))
	})
}

func keysDir(dir string) string { return filepath.Dir(keys.NodeFile(dir, "any")) }

// dropOthers takes a node's secrets, of those in one folder, out of the bundle of a host that no longer runs it.
func dropOthers(dir string, keysOf func(dir string) string, filesByHost map[string][]string) error {
	bundles, _ := os.ReadDir(BundleDir(dir, "")) // A deployment on one machine has none.
	for _, bundle := range bundles {
		host := bundle.Name()
		held, _ := os.ReadDir(keysOf(BundleDir(dir, host))) // Nor has a host of stand-ins any key.
		for _, key := range held {
			if slices.Contains(filesByHost[host], filepath.Join(keysOf(dir), key.Name())) {
				continue
			}
			if err := os.Remove(filepath.Join(keysOf(BundleDir(dir, host)), key.Name())); err != nil {
				return err
			}
		}
	}
	return nil
}

// copyInto copies a file of one folder to the same place in another.
func copyInto(to, from, path string) error {
	within, err := filepath.Rel(from, path)
	if err != nil {
		return err
	}
	return copyFile(filepath.Join(to, within), path)
}
