package access

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"
)

const fileHeader = `# The client tokens that replicas accept, read when a replica starts. To revoke
# one, delete its entry on every replica and restart them one at a time.
#   sha256      the token's digest; the token itself is not kept here
#   hospitals   the hospitals that it is good for, or ["*"] for all
#   roles       any of ordering, reading, pharmacist, admin
`

var digestPattern = regexp.MustCompile(`^[0-9a-f]{64}$`)

type file struct {
	Entries []entry `toml:"token"`
}

type entry struct {
	Name      string   `toml:"name"`
	SHA256    string   `toml:"sha256"`
	Hospitals []string `toml:"hospitals"`
	Roles     []Role   `toml:"roles"`
}

func entriesFile(dir string) string { return filepath.Join(dir, "tokens.toml") }

func tokenFile(dir string) string { return filepath.Join(dir, "token") }

// Init makes the first token of the deployment in dir, which allows everything,
// and keeps it where Token finds it. Any earlier tokens are forgotten.
func Init(dir string) error {
	if err := os.WriteFile(entriesFile(dir), []byte(fileHeader), 0o600); err != nil {
		return err
	}
	token, err := Issue(dir, "operator", []string{AllHospitals}, AllRoles())
	if err != nil {
		return err
	}
	return os.WriteFile(tokenFile(dir), []byte(token+"\n"), 0o600)
}

// Token returns the token that Init made.
func Token(dir string) (string, error) {
	text, err := os.ReadFile(tokenFile(dir))
	return strings.TrimSpace(string(text)), err
}

// Issue makes a token and records its digest under a name not yet in use. The
// token itself is returned and kept nowhere. A replica accepts it from its next
// start. Calls for one dir must not overlap.
func Issue(dir, name string, hospitals []string, roles []Role) (token string, err error) {
	entries, text, err := readEntries(dir)
	if errors.Is(err, fs.ErrNotExist) {
		text = []byte(fileHeader)
	} else if err != nil {
		return "", err
	}
	token = "unidose_" + rand.Text()
	added := entry{Name: name, SHA256: digest(token), Hospitals: hospitals, Roles: roles}
	if err := validate(append(entries, added)); err != nil {
		return "", err
	}
	addedText, err := toml.Marshal(file{Entries: []entry{added}})
	if err != nil {
		return "", err
	}
	// Adding to the old text keeps the operator's comments.
	draft := entriesFile(dir) + ".new"
	if err := os.WriteFile(draft, slices.Concat(text, []byte("\n"), addedText), 0o600); err != nil {
		return "", err
	}
	return token, os.Rename(draft, entriesFile(dir))
}

func readEntries(dir string) (entries []entry, text []byte, err error) {
	text, err = os.ReadFile(entriesFile(dir))
	if err != nil {
		return nil, nil, err
	}
	entries, err = parse(text)
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", entriesFile(dir), err)
	}
	return entries, text, nil
}

func parse(text []byte) ([]entry, error) {
	var f file
	err := toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(&f)
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		return nil, fmt.Errorf("unknown setting %s", strings.Join(unknown.Errors[0].Key(), "."))
	}
	if err != nil {
		return nil, err
	}
	return f.Entries, validate(f.Entries)
}

func validate(entries []entry) error {
	names, digests := map[string]bool{}, map[string]bool{}
	for _, e := range entries {
		if err := e.validate(); err != nil {
			return fmt.Errorf("token %q: %w", e.Name, err)
		}
		if names[e.Name] || digests[e.SHA256] {
			return fmt.Errorf("token %q: its name or sha256 is already in use", e.Name)
		}
		names[e.Name], digests[e.SHA256] = true, true
	}
	return nil
}

func (e entry) validate() error {
	switch {
	case e.Name == "":
		return errors.New("name is missing")
	case !digestPattern.MatchString(e.SHA256):
		return errors.New("sha256 must be 64 lower-case hex digits")
	case e.SHA256 == digest(""):
		return errors.New("sha256 is that of an empty token, which would let anyone in")
	case len(e.Hospitals) == 0:
		return errors.New("hospitals is empty")
	case len(e.Roles) == 0:
		return errors.New("roles is empty")
	}
	for _, role := range e.Roles {
		if !slices.Contains(AllRoles(), role) {
			return fmt.Errorf("roles: %q is not one of %v", role, AllRoles())
		}
	}
	return nil
}
