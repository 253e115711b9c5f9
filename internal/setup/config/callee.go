package config

import (
	"cmp"
	"fmt"
	"regexp"
	"strings"

	"larchfield.example/unidose/internal/sys/textfile"
)

// calleeSockets is high because a call to another service takes a whole task's time, and needs no socket of its own.
const calleeSockets = 512

// tokenPattern is the form that RFC 6750 gives to a bearer token.
var tokenPattern = regexp.MustCompile(`^[A-Za-z0-9._~+/-]+=*$`)

// defaultCallee gives a system of the protocol once what every such service has.
func (s *System) defaultCallee() {
	s.Settle, s.Store = true, new(true)
	s.TLS, s.Sockets = cmp.Or(s.TLS, &TLS{}), cmp.Or(s.Sockets, calleeSockets)
}

// CalleeFiles returns those that a shim needs for the protocol once, and none for any other.
func (s *System) CalleeFiles() []string {
	switch {
	case s.Protocol != ProtocolOnce:
		return nil
	case s.TLS.CA == "":
		return []string{s.TokenFile}
	}
	return []string{s.TokenFile, s.TLS.CA}
}

// ReadToken reads TokenFile. Its errors quote nothing from that.
func (s *System) ReadToken() (string, error) {
	text, err := textfile.Read(s.TokenFile)
	if err != nil {
		return "", fmt.Errorf("its token: %w", err)
	}
	token := strings.TrimPrefix(strings.TrimSpace(string(text)), "Bearer ")
	if !tokenPattern.MatchString(token) {
		return "", fmt.Errorf("its token: %s must hold one token, and nothing else", s.TokenFile)
	}
	return token, nil
}
