package access

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"
	"golang.org/x/sys/unix"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/sys/durable"
)

const fileHeader = `# A copy of the cells' client tokens, written by "{name} token". Only digests are
# kept. A replica adds to its cell's log any token or revocation that its own copy
# has and the log lacks, so whoever can write that copy can issue a token. Removing
# an entry revokes nothing, and an old copy brings no revoked token back.

`

// Entry is a token as tokens.toml and the command `token list` show it.
type Entry struct {
	Name        string    `toml:"name" json:"name"`
	SHA256      string    `toml:"sha256" json:"-"`
	Certificate bool      `toml:"certificate,omitempty" json:"certificate,omitempty"`
	Tenants     []string  `toml:"{tenant}s" json:"{tenant}s"`
	Roles       []string  `toml:"roles" json:"roles"`
	Expires     time.Time `toml:"expires,omitzero" json:"expires,omitzero"`
	Issued      Act       `toml:"issued,inline" json:"issued"`
	Revoked     *Act      `toml:"revoked,inline,omitempty" json:"revoked,omitempty"`
	// OnlyIn names the stores that hold the token in this form, unless all do.
	OnlyIn []string `toml:"-" json:"only_in,omitempty"`
}

// Entries returns the tokens as they are shown.
func Entries(tokens *wire.Tokens) []Entry {
	entries := []Entry{}
	for _, token := range tokens.GetTokens() {
		e := Entry{
			Name: token.Name, SHA256: hex.EncodeToString(token.Sha256), Certificate: token.Certificate,
			Tenants: token.Tenants, Roles: token.Roles, Issued: actOf(token.Issued),
		}
		if token.ExpiresMs != 0 {
			e.Expires = time.UnixMilli(token.ExpiresMs).UTC()
		}
		if token.Revoked != nil {
			e.Revoked = new(actOf(token.Revoked))
		}
		entries = append(entries, e)
	}
	return entries
}

// Worded returns the entries for encoding, with their keys in the application's words.
func Worded(a *app.Definition, entries []Entry) any {
	worded := reflect.MakeSlice(reflect.SliceOf(wordedEntry(a)), len(entries), len(entries))
	for i, e := range entries {
		worded.Index(i).Set(reflect.ValueOf(e).Convert(worded.Type().Elem()))
	}
	return worded.Interface()
}

// wordedEntry is Entry with the blanks in its tags filled in. Go converts between structs
// that differ only in their tags.
func wordedEntry(a *app.Definition) reflect.Type {
	fields := reflect.VisibleFields(reflect.TypeFor[Entry]())
	for i := range fields {
		fields[i].Tag = reflect.StructTag(a.Say(string(fields[i].Tag)))
	}
	return reflect.StructOf(fields)
}

func (e Entry) token(sha256 []byte) *wire.Token {
	token := &wire.Token{
		Name: e.Name, Sha256: sha256, Certificate: e.Certificate, Tenants: e.Tenants, Roles: e.Roles,
		Issued: e.Issued.signoff(), Revoked: e.Revoked.signoff(),
	}
	if !e.Expires.IsZero() {
		token.ExpiresMs = e.Expires.UnixMilli()
	}
	return token
}

// DigestsFile returns the path of tokens.toml.
func DigestsFile(dir string) string { return filepath.Join(dir, "tokens.toml") }

// List returns the tokens of dir's tokens.toml.
func List(a *app.Definition, dir string) (*wire.Tokens, error) {
	text, err := readFile(dir)
	if err != nil {
		return nil, err
	}
	tokens, err := parseFile(a, dir, text)
	return &wire.Tokens{Tokens: tokens}, err
}

// Record merges into dir's tokens.toml what the cells hold, and then the changes,
// each a new token or a Revocation. It returns what the file then holds.
func Record(a *app.Definition, dir string, cells *wire.Tokens, changes ...*wire.Token) (*wire.Tokens, error) {
	lock, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	// Without the lock, an issue could undo the revocation beside it.
	if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX); err != nil {
		return nil, err
	}
	filed, err := List(a, dir)
	if err != nil {
		return nil, err
	}
	all := cells.With(filed.Tokens...)
	if err := CheckChanges(a, all, changes); err != nil {
		return nil, err
	}
	all = all.With(changes...)
	// One such token would make the whole file unreadable, and no keeper accepts it anyway.
	all.Tokens = slices.DeleteFunc(all.Tokens, func(token *wire.Token) bool { return Validate(a, token) != nil })
	text, err := toml.Marshal(map[string]any{"token": Worded(a, Entries(all))})
	if err != nil {
		return nil, err
	}
	return all, durable.Replace(DigestsFile(dir), strings.NewReader(a.Say(fileHeader)+string(text)))
}

// CheckChanges returns an error unless each change issues a new token or revokes a known one.
func CheckChanges(a *app.Definition, known *wire.Tokens, changes []*wire.Token) error {
	for _, change := range changes {
		if change.Revoked == nil {
			if err := CheckIssue(a, known, change); err != nil {
				return err
			}
		} else if !slices.ContainsFunc(known.GetTokens(), func(t *wire.Token) bool { return t.Name == change.Name }) {
			return fmt.Errorf("there is no token named %q", change.Name)
		}
	}
	return nil
}

// readFile takes a missing file for an empty one, since the log has the tokens.
func readFile(dir string) ([]byte, error) {
	text, err := os.ReadFile(DigestsFile(dir))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return text, err
}

func parseFile(a *app.Definition, dir string, text []byte) ([]*wire.Token, error) {
	tokens, err := parse(a, text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", DigestsFile(dir), err)
	}
	return tokens, nil
}

func parse(a *app.Definition, text []byte) (tokens []*wire.Token, err error) {
	file := reflect.New(reflect.StructOf([]reflect.StructField{{Name: "Entries", Type: reflect.SliceOf(wordedEntry(a)), Tag: `toml:"token"`}}))
	err = toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(file.Interface())
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		return nil, fmt.Errorf("unknown setting %s", strings.Join(unknown.Errors[0].Key(), "."))
	}
	if err != nil {
		return nil, err
	}
	for _, written := range file.Elem().Field(0).Seq2() {
		e := written.Convert(reflect.TypeFor[Entry]()).Interface().(Entry)
		sum, err := hex.DecodeString(e.SHA256)
		if err != nil {
			sum = nil // Validate says so.
		}
		tokens = append(tokens, e.token(sum))
		if err := Validate(a, tokens[len(tokens)-1]); err != nil {
			return nil, err
		}
	}
	if len(new(wire.Tokens).With(tokens...).Tokens) < len(tokens) {
		return nil, errors.New("a token's name or sha256 is already in use")
	}
	return tokens, nil
}
