package access

import (
	"bytes"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"golang.org/x/sys/unix"

	"unidose/internal/durable"
)

const fileHeader = `# The client tokens that replicas accept, written by "unidose token". A running
# replica follows its own copy, so put every change on every replica's machine.
# Only a token's digest is kept. A revoked token stays, so that its name, which
# records may hold, never comes to mean someone else.

`

var digestPattern = regexp.MustCompile(`^[0-9a-f]{64}$`)

type file struct {
	Entries []Entry `toml:"token"`
}

// Entry is what is kept of one token.
type Entry struct {
	Name      string   `toml:"name" json:"name"`
	SHA256    string   `toml:"sha256" json:"-"`
	Hospitals []string `toml:"hospitals" json:"hospitals"`
	Roles     []Role   `toml:"roles" json:"roles"`
	Issued    Act      `toml:"issued,inline" json:"issued"`
	Revoked   *Act     `toml:"revoked,inline,omitempty" json:"revoked,omitempty"`
}

// DigestsFile returns the path of the file that replicas check tokens against.
func DigestsFile(dir string) string { return filepath.Join(dir, "tokens.toml") }

func tokenFile(dir string) string { return filepath.Join(dir, "token") }

// Init makes the first token of the deployment in dir, which allows everything,
// and keeps it where Token finds it. Any earlier tokens are forgotten.
func Init(dir string) error {
	if err := os.WriteFile(DigestsFile(dir), []byte(fileHeader), 0o600); err != nil {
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

// Issue makes a token and records its digest under a name never used before. The
// token itself is returned and kept nowhere.
func Issue(dir, name string, hospitals []string, roles []Role) (token string, err error) {
	token = "unidose_" + rand.Text()
	err = change(dir, func(entries []Entry) ([]Entry, error) {
		return append(entries, Entry{Name: name, SHA256: hexDigest(token), Hospitals: hospitals, Roles: roles, Issued: ActNow()}), nil
	})
	if err != nil {
		return "", err
	}
	return token, nil
}

// Revoke ends the named token for good.
func Revoke(dir, name string) error {
	return change(dir, func(entries []Entry) ([]Entry, error) {
		i := slices.IndexFunc(entries, func(e Entry) bool { return e.Name == name })
		if i < 0 {
			return nil, fmt.Errorf("there is no token named %q", name)
		}
		if entries[i].Revoked == nil {
			entries[i].Revoked = new(ActNow())
		}
		return entries, nil
	})
}

// List returns every token that was ever issued, oldest first.
func List(dir string) ([]Entry, error) {
	text, err := os.ReadFile(DigestsFile(dir))
	if err != nil {
		return nil, err
	}
	entries, err := parse(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", DigestsFile(dir), err)
	}
	return entries, nil
}

// change waits for a lock, or else an issue could undo the revocation beside it.
func change(dir string, edit func([]Entry) ([]Entry, error)) error {
	lock, err := os.Open(dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX); err != nil {
		return err
	}
	entries, err := List(dir)
	if err != nil {
		return err
	}
	if entries, err = edit(entries); err != nil {
		return err
	}
	if err := validate(entries); err != nil {
		return err
	}
	text, err := toml.Marshal(file{entries})
	if err != nil {
		return err
	}
	return durable.Replace(DigestsFile(dir), strings.NewReader(fileHeader+string(text)))
}

func parse(text []byte) ([]Entry, error) {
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

func validate(entries []Entry) error {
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

func (e Entry) validate() error {
	switch {
	case e.Name == "":
		return errors.New("name is missing")
	case strings.Contains(e.Name, ":"):
		return errors.New("a name with a colon would pass for the subject of a JWT")
	case !digestPattern.MatchString(e.SHA256):
		return errors.New("sha256 must be 64 lower-case hex digits")
	case e.SHA256 == hexDigest(""):
		return errors.New("sha256 is that of an empty token, which would let anyone in")
	case len(e.Hospitals) == 0:
		return errors.New("hospitals is empty")
	case len(e.Roles) == 0:
		return errors.New("roles is empty")
	}
	return checkRoles(e.Roles)
}

func (e Entry) digest() digest {
	sum, _ := hex.DecodeString(e.SHA256) // validated
	return digest(sum)
}
