package access

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/core/wire"
)

const (
	// secretPrefix begins every token that we make.
	secretPrefix = "unidose_"
	// maxNameBytes bounds what every record of the token's tasks holds.
	maxNameBytes = 128
	// maxSignerBytes has room for a user's name and a host's.
	maxSignerBytes = 512
)

// TokenFile returns the path of the token that the commands use in dir.
func TokenFile(dir string) string { return filepath.Join(dir, "token") }

// Init makes the first token of the deployment in dir, which allows everything,
// and keeps it where Token finds it. Any earlier tokens are forgotten.
func Init(a *app.Definition, dir string) error {
	if err := os.WriteFile(DigestsFile(dir), []byte(a.Say(fileHeader)), 0o600); err != nil {
		return err
	}
	return IssueOwn(a, dir, "operator")
}

// IssueOwn makes a token that allows everything, and keeps it where Token finds it.
func IssueOwn(a *app.Definition, dir, name string) error {
	token, err := Issue(a, dir, name, []string{AllTenants}, AllRoles())
	if err != nil {
		return err
	}
	return os.WriteFile(TokenFile(dir), []byte(token+"\n"), 0o600)
}

// Token returns the token that Init made.
func Token(dir string) (string, error) {
	text, err := os.ReadFile(TokenFile(dir))
	return strings.TrimSpace(string(text)), err
}

// Issue makes a token and records it in dir's tokens.toml alone. Its secret is
// returned and kept nowhere.
func Issue(a *app.Definition, dir, name string, tenants []string, roles []Role) (secret string, err error) {
	token, secret := NewToken(a, name, tenants, roles)
	if _, err := Record(a, dir, nil, token); err != nil {
		return "", err
	}
	return secret, nil
}

// NewToken returns what a cell keeps of a new token, and the secret that its holder keeps.
func NewToken(a *app.Definition, name string, tenants []string, roles []Role) (token *wire.Token, secret string) {
	secret = secretPrefix + rand.Text()
	sum := digestOf(secret)
	return Entry{Name: name, Tenants: tenants, Roles: RoleNames(a, roles), Issued: ActNow()}.token(sum[:]), secret
}

// Revocation returns the change that ends the named token for good.
func Revocation(name string) *wire.Token {
	return &wire.Token{Name: name, Revoked: new(ActNow()).signoff()}
}

// Validate returns an error unless the token is one that a cell may keep.
func Validate(a *app.Definition, token *wire.Token) (err error) {
	empty := digestOf("")
	switch {
	case token.Name == "" || len(token.Name) > maxNameBytes:
		err = fmt.Errorf("name is required, and may be %d bytes long", maxNameBytes)
	case strings.Contains(token.Name, ":"):
		err = errors.New("a name with a colon would pass for the subject of a JWT")
	case unprintable(token.Name) || slices.ContainsFunc(token.Tenants, unprintable):
		err = errors.New(a.Say("its name and its {tenant}s must be printable"))
	case len(token.Sha256) != sha256.Size:
		err = errors.New("sha256 must be 64 hex digits")
	case bytes.Equal(token.Sha256, empty[:]):
		err = errors.New("sha256 is that of an empty token, which would let anyone in")
	case len(token.Tenants) == 0:
		err = errors.New(a.Say("{tenant}s is empty"))
	case len(token.Roles) == 0:
		err = errors.New("roles is empty")
	case !fitsFile(token.ExpiresMs) || !sound(token.Issued) || !sound(token.Revoked):
		err = fmt.Errorf("its times must be in the years 1 to 9999, and who issued or revoked it must be printable, in at most %d bytes", maxSignerBytes)
	default:
		_, err = ParseRoles(a, token.Roles)
	}
	if err != nil {
		return fmt.Errorf("token %q: %w", token.Name, err)
	}
	return nil
}

// ValidateChange is Validate, but also takes a Revocation.
func ValidateChange(a *app.Definition, change *wire.Token) error {
	if change.Revoked != nil && len(change.Sha256) == 0 && sound(change.Revoked) {
		return nil
	}
	return Validate(a, change)
}

// fitsFile reports whether TOML, whose years have four digits, can hold the time.
func fitsFile(ms int64) bool {
	year := time.UnixMilli(ms).UTC().Year()
	return 1 <= year && year <= 9999
}

func sound(signoff *wire.Signoff) bool {
	return fitsFile(signoff.GetAtMs()) && len(signoff.GetBy()) <= maxSignerBytes && !unprintable(signoff.GetBy())
}

// unprintable reports whether the text has a character that no command line could spell, or that could forge or wipe
// the rows of a list on a terminal.
func unprintable(text string) bool {
	return !utf8.ValidString(text) || strings.ContainsFunc(text, func(r rune) bool { return !unicode.IsGraphic(r) })
}

// CheckIssue returns an error unless the token can join the others.
func CheckIssue(a *app.Definition, others *wire.Tokens, token *wire.Token) error {
	if others.Clashes(token) {
		return fmt.Errorf("token %q: its name or sha256 is already in use", token.Name)
	}
	return Validate(a, token)
}

func grantOf(a *app.Definition, token *wire.Token) Grant {
	roles, _ := ParseRoles(a, token.Roles) // Validate refuses a token with an unknown one.
	return Grant{Name: token.Name, tenants: token.Tenants, roles: roles}
}
