// Package kubernetes describes a deployment as plain manifests, with a pod for each node.
// journal/kubernetes.md has the reasons for their shape.
package kubernetes

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/sys/durable"
	"larchfield.example/unidose/internal/sys/textfile"
)

// Settings are all that the manifests need besides the deployment.
type Settings struct {
	Namespace    string            `toml:"namespace" comment:"The manifests are made from this file: run the command bundle after an edit.\nThe namespace is in every address and certificate, so it can't be changed."`
	Image        string            `toml:"image" comment:"A pod takes a new image when you delete it."`
	BackupTo     string            `toml:"backup_to" comment:"An s3:// URL. If it is empty, backups go to a volume in the cluster."`
	StorageClass string            `toml:"storage_class" comment:"These two can't be changed once they have been applied. An empty class is the cluster's default."`
	VolumeGiB    int               `toml:"volume_gib" comment:"The size of each replica's volume, and of the backups'."`
	Secrets      map[string]string `toml:"secrets" comment:"Secrets of your own, each mounted at a folder in the pods that read a file there:\n\"/tls\" = \"NAME\""`
}

// DefaultVolumeGiB is the size of a replica's volume unless the settings give another.
const DefaultVolumeGiB = 100

var (
	labelPattern     = regexp.MustCompile(`^[a-z0-9]([a-z0-9-]{0,61}[a-z0-9])?$`)
	subdomainPattern = regexp.MustCompile(`^[a-z0-9]([a-z0-9.-]{0,251}[a-z0-9])?$`)
	imagePattern     = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._:/@-]{0,511}$`)
)

// SettingsFile returns the path of the settings of the deployment in dir.
func SettingsFile(dir string) string { return filepath.Join(dir, "kubernetes.toml") }

// ReadSettings returns nil for a deployment that is not for Kubernetes.
func ReadSettings(dir string) (*Settings, error) {
	text, err := textfile.Read(SettingsFile(dir))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	s := &Settings{VolumeGiB: DefaultVolumeGiB}
	err = toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(s)
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		err = fmt.Errorf("unknown setting %v", unknown.Errors[0].Key())
	}
	if err == nil {
		err = s.Validate()
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", SettingsFile(dir), err)
	}
	return s, nil
}

// Save writes the file that ReadSettings reads.
func (s *Settings) Save(dir string) error {
	text, err := toml.Marshal(s)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return durable.Replace(SettingsFile(dir), bytes.NewReader(text))
}

// Validate reports every setting that a cluster would refuse.
func (s *Settings) Validate() (err error) {
	require := func(ok bool, format string, args ...any) {
		if !ok {
			err = errors.Join(err, fmt.Errorf(format, args...))
		}
	}
	require(labelPattern.MatchString(s.Namespace), "namespace: %q must be 1 to 63 of a-z, 0-9 and -, and neither start nor end with -", s.Namespace)
	require(s.Namespace != "default" && !strings.HasPrefix(s.Namespace, "kube-"), "namespace: %q is the cluster's own, and the manifests would label it privileged", s.Namespace)
	require(imagePattern.MatchString(s.Image), "image: %q is not the name of an image", s.Image)
	require(s.BackupTo == "" || isStore(s.BackupTo), "backup_to: %q is not s3://BUCKET[/PREFIX]", s.BackupTo)
	require(s.StorageClass == "" || subdomainPattern.MatchString(s.StorageClass), "storage_class: %q is not the name of a class", s.StorageClass)
	require(1 <= s.VolumeGiB && s.VolumeGiB <= 1<<20, "volume_gib: %d is not between 1 and %d", s.VolumeGiB, 1<<20)
	for folder, name := range s.Secrets {
		require(path.IsAbs(folder) && folder == path.Clean(folder) && folder != "/", "secrets: %q is not the absolute path of a folder, such as /tls", folder)
		require(subdomainPattern.MatchString(name), "secrets: %q is not the name of a Secret", name)
	}
	return err
}

func isStore(place string) bool {
	u, err := url.Parse(place)
	return err == nil && u.Scheme == "s3" && u.Host != "" && u.User == nil && u.Fragment == ""
}

// A Cluster is a deployment with its settings.
type Cluster struct {
	*Settings
	Deployment *config.Deployment
}

// Open returns nil for a deployment that is not for Kubernetes.
func Open(d *config.Deployment) (*Cluster, error) {
	s, err := ReadSettings(d.Dir)
	if s == nil {
		return nil, err
	}
	return &Cluster{s, d}, nil
}
