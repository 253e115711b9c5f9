package layout

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/setup/access"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/keys"
	"larchfield.example/unidose/internal/setup/kubernetes"
	"larchfield.example/unidose/internal/sys/durable"
)

// Files has some of a deployment's files, by their paths within its folder.
type Files map[string][]byte

// ReadFiles returns all that Recreate needs. Only withKeys does that include a secret: the authority's key and the first token.
func ReadFiles(d *config.Deployment, withKeys bool) (Files, error) {
	paths := []string{d.File(), PlacementFile(d.Dir), versionFile(d.Dir), namesFile(d), access.DigestsFile(d.Dir), keys.CAFile(d.Dir), keys.RevokedFile(d.Dir), kubernetes.SettingsFile(d.Dir)}
	for _, system := range d.Systems {
		if paths = append(paths, system.Mapping); system.TLS != nil {
			paths = append(paths, system.TLS.CA)
		}
	}
	for _, issuer := range d.Issuers {
		paths = append(paths, issuer.JWKSFile, issuer.CAFile)
	}
	if withKeys {
		paths = append(paths, secretFiles(d.Dir)...)
	}
	files := Files{}
	return files, files.read(d.Dir, paths)
}

func secretFiles(dir string) []string { return []string{keys.CAKeyFile(dir), access.TokenFile(dir)} }

// read passes over a file that is not in dir.
func (f Files) read(dir string, paths []string) error {
	for _, path := range paths {
		if within, err := filepath.Rel(dir, path); err == nil {
			path = within
		}
		if !filepath.IsLocal(path) {
			continue
		}
		if text, err := os.ReadFile(filepath.Join(dir, path)); err == nil {
			f[path] = text
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// write leaves the configuration for last, since that makes the folder a deployment's.
func (f Files) write(a *app.Definition, dir string) error {
	last := config.File(a, "")
	for _, name := range append(slices.DeleteFunc(slices.Sorted(maps.Keys(f)), func(name string) bool { return name == last }), last) {
		if !filepath.IsLocal(name) {
			return fmt.Errorf("%q is not within a deployment's folder", name)
		}
		path := filepath.Join(dir, name)
		if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
			return err
		}
		if err := durable.Replace(path, bytes.NewReader(f[name])); err != nil {
			return err
		}
	}
	return nil
}

// Recreated says which secrets were neither among the files nor in the folder, and so are new.
type Recreated struct{ Authority, Token bool }

// Recreate makes the folder of a deployment again, in dir, which is absolute. Every node gets a new key, and no cell a charter.
// An earlier build's configuration comes back even if this one refuses it, or nobody could mend it.
func Recreate(a *app.Definition, dir string, files Files) (Recreated, error) {
	backedUpToken := files[access.TokenFile("")]
	draft := filepath.Join(dir, ".restoring")
	defer discardDraft(a, dir, draft)
	if err := errors.Join(discardDraft(a, dir, draft), files.read(dir, secretFiles(dir)), files.write(a, draft)); err != nil {
		return Recreated{}, err
	}
	d, unread := config.Examine(a, draft)
	if d == nil {
		return Recreated{}, unread
	}
	made := Recreated{Authority: files[keys.CAKeyFile("")] == nil, Token: files[access.TokenFile("")] == nil}
	var err error
	if made.Authority {
		err = replaceAuthority(d)
	} else if _, unfit := keys.LoadAuthority(draft); unfit != nil {
		err = fmt.Errorf("%s is not the key of the backup's authority: put that one there, or none: %w", keys.CAKeyFile(dir), unfit)
	}
	if made.Token && err == nil {
		err = access.IssueOwn(a, draft, "operator-"+time.Now().UTC().Format("20060102-150405"))
	}
	if err == nil {
		err = errors.Join(IssueKeys(d), made.mark(draft))
	}
	if err != nil {
		return made, err
	}
	paths := slices.AppendSeq(secretFiles(draft), maps.Keys(files))
	for _, name := range KeyHolders(d) {
		paths = append(paths, keys.NodeFile(draft, name))
	}
	if err := files.read(draft, paths); err != nil {
		return made, err
	}
	files[recreatedFile] = []byte(recreatedText)
	if bytes.Equal(files[access.TokenFile("")], backedUpToken) {
		files[recreatedFile] = []byte(recreatedText + backedUpTokenText)
	}
	return made, files.write(a, dir)
}

// madeSuffix names the mark beside a draft's secret which says that it is new.
const madeSuffix = ".made"

func (made Recreated) mark(draft string) (err error) {
	for secret, isNew := range map[string]bool{keys.CAKeyFile(draft): made.Authority, access.TokenFile(draft): made.Token} {
		if isNew {
			err = errors.Join(err, durable.Replace(secret+madeSuffix, bytes.NewReader(nil)))
		}
	}
	return err
}

// discardDraft also takes back the new secrets that an unfinished run has put in dir. They would pass for the operator's copies.
func discardDraft(a *app.Definition, dir, draft string) error {
	if _, err := os.Stat(config.File(a, dir)); !errors.Is(err, fs.ErrNotExist) {
		return os.RemoveAll(draft)
	}
	for _, name := range secretFiles("") {
		if _, err := os.Stat(filepath.Join(draft, name+madeSuffix)); err != nil {
			continue
		}
		drafted, _ := os.ReadFile(filepath.Join(draft, name)) // If it can't be read, the other stays.
		if placed, err := os.ReadFile(filepath.Join(dir, name)); err != nil || !bytes.Equal(placed, drafted) {
			continue
		}
		if err := os.Remove(filepath.Join(dir, name)); err != nil {
			return err
		}
	}
	return os.RemoveAll(draft)
}

func replaceAuthority(d *config.Deployment) error {
	founding, err := ReadPlacement(d)
	if err != nil {
		return err
	}
	authority, err := keys.NewAuthority(d.Dir)
	if err != nil {
		return err
	}
	return writePlacement(d, authority, founding)
}
