package config

import (
	"cmp"
	"net"
	"regexp"
	"slices"
)

// The values of System.Protocol.
const (
	ProtocolLines = "lines"
	ProtocolHTTP  = "http"
	ProtocolMLLP  = "mllp"
)

const (
	defaultSockets = 64
	maxSockets     = 1024
)

var urlPathPattern = regexp.MustCompile(`^/[A-Za-z0-9._~/-]*$`)

// Protocols returns the protocols that a shim and a stand-in speak.
func Protocols() []string { return []string{ProtocolLines, ProtocolHTTP, ProtocolMLLP} }

// TLS says how a shim and an outside system know each other.
type TLS struct {
	// CA is a PEM file of the authorities to trust, in place of the machine's.
	CA string `toml:"ca"`
	// Identity is a PEM file with a certificate and its key, for a system that asks.
	Identity string `toml:"identity"`
	// ServerName is what the system's certificate names, if not the address's host.
	ServerName string `toml:"server_name"`
}

// DefaultProtocol fills in the protocol's settings that are not set.
func (s *System) DefaultProtocol() {
	if s.Protocol = cmp.Or(s.Protocol, ProtocolLines); s.Protocol == ProtocolHTTP {
		s.Path, s.Sockets = cmp.Or(s.Path, "/"), cmp.Or(s.Sockets, defaultSockets)
	}
}

// OnLoopback reports whether calls to the system stay on the shim's machine.
func (s *System) OnLoopback() bool {
	host, _, _ := net.SplitHostPort(s.Address) // A bad address has no host, and is reported elsewhere.
	return IsLoopback(host)
}

func (v *validator) protocol(s System) {
	s.DefaultProtocol()
	at := "system " + s.Label() + ": "
	v.require(slices.Contains(Protocols(), s.Protocol), "%sprotocol: %q is not one of %v", at, s.Protocol, Protocols())
	// Calls carry private data, and the rules would act on a forged reply.
	v.require(s.TLS != nil || s.Insecure || s.OnLoopback(),
		"%s%s is not on loopback, so it needs TLS: give it a system.tls table, or else insecure = true (after --outside, add ,tls or ,insecure)", at, s.Address)
	v.require(s.TLS == nil || !s.Insecure, "%sinsecure: it also has TLS, and can't have both", at)
	if s.Protocol != ProtocolHTTP {
		v.require(s.Path == "" && s.Sockets == 0, "%spath and sockets are for the http protocol only", at)
		return
	}
	v.require(!s.Ordered, "%sordered: over http, calls go on separate sockets and can pass each other", at)
	v.require(urlPathPattern.MatchString(s.Path), "%spath: %q is not a plain path that starts with /", at, s.Path)
	v.require(1 <= s.Sockets && s.Sockets <= maxSockets, "%ssockets: %d is not between 1 and %d", at, s.Sockets, maxSockets)
}
