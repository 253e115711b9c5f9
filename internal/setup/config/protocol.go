package config

import (
	"cmp"
	"net"
	"regexp"
	"slices"
	"strings"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine"
)

// The values of System.Protocol.
const (
	ProtocolLines = "lines"
	ProtocolHTTP  = "http"
	ProtocolMLLP  = "mllp"
	// ProtocolREST is a vendor's own API, so no stand-in speaks it.
	ProtocolREST = "rest"
	// ProtocolGo is the application's own code.
	ProtocolGo = "go"
	// ProtocolOnce is the JSON API of another service that is built on once.
	ProtocolOnce = "once"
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
		s.Path = cmp.Or(s.Path, "/")
	}
	if s.Protocol == ProtocolOnce {
		s.defaultCallee()
	}
	if s.HasSockets() {
		s.Sockets = cmp.Or(s.Sockets, defaultSockets)
	}
}

// HasSockets reports whether each call has a socket, or a goroutine, to itself.
func (s *System) HasSockets() bool {
	return s.OverHTTP() || s.Protocol == ProtocolGo || s.Protocol == ProtocolOnce
}

// OverHTTP is true for the protocols http and rest.
func (s *System) OverHTTP() bool { return s.Protocol == ProtocolHTTP || s.Protocol == ProtocolREST }

// Host is the value of HTTP's header. A server with several hosts wants there the name that TLS asked for.
func (s *System) Host() string {
	host, port, _ := net.SplitHostPort(s.Address) // A bad address is reported elsewhere.
	if s.TLS == nil {
		return strings.TrimSuffix(s.Address, ":80")
	}
	return strings.TrimSuffix(net.JoinHostPort(cmp.Or(s.TLS.ServerName, host), port), ":443")
}

// OnLoopback reports whether calls to the system stay on the shim's machine.
func (s *System) OnLoopback() bool { return IsLoopback(s.machine()) }

// HasStore reports whether the system names its database. A stand-in with settle does, unless its table says otherwise.
func (s *System) HasStore() bool {
	if s.Store != nil {
		return *s.Store
	}
	return s.Settle && s.Standin != nil
}

func (v *validator) systemAddress(protocol, setting, address string) {
	if protocol == ProtocolREST || protocol == ProtocolOnce {
		v.hostPort(setting, address) // One vendor's host may serve many systems and instances.
	} else {
		v.address(setting, address)
	}
}

func (v *validator) protocol(s System, cells []Cell) {
	s.DefaultProtocol()
	at := "system " + s.Label() + ": "
	known := append(Protocols(), ProtocolREST, ProtocolOnce)
	if v.app.Openers[s.Name] != nil {
		known = append(known, ProtocolGo)
	}
	isVendors := s.Protocol == ProtocolREST || s.Protocol == ProtocolGo || s.Protocol == ProtocolOnce
	v.require(s.Standin == nil || !isVendors, "%sprotocol: no stand-in speaks %s, so remove its system.standin table", at, s.Protocol)
	v.require(slices.Contains(known, s.Protocol), "%sprotocol: %q is not one of %v", at, s.Protocol, known)
	// Calls carry private data, and the rules would act on a forged reply.
	v.require(s.TLS != nil || s.Insecure || s.OnLoopback(),
		"%s%s is not on loopback, so it needs TLS: give it a system.tls table, or else insecure = true (after --outside, add ,tls or ,insecure)", at, s.Address)
	v.require(s.TLS == nil || !s.Insecure, "%sinsecure: it also has TLS, and can't have both", at)
	isReadOnly := func(call engine.CallSpec) bool { return callid.System(call.Name) == s.Name && call.Harmless }
	v.require(!s.Repeatable || slices.ContainsFunc(v.app.Rules.Calls(), isReadOnly), "%srepeatable: its calls change something, so none may be made twice", at)
	v.require((s.Mapping != "") == (s.Protocol == ProtocolREST), `%smapping and protocol = "rest" need each other`, at)
	v.require((s.TokenFile != "") == (s.Protocol == ProtocolOnce), `%stoken_file and protocol = "once" need each other (after --outside, add ,once,token=FILE)`, at)
	v.require(!s.Settle || s.Protocol != ProtocolREST, "%ssettle: a REST API can't be asked that; its mapping may have lookup and idempotency", at)
	v.require(s.Settle || !s.HasStore(), "%sstore: it needs settle", at)
	if s.HasStore() && s.Standin == nil {
		isTaken := func(cell Cell) bool { return cell.Name+":" == callid.StorePrefix }
		v.require(!slices.ContainsFunc(cells, isTaken), "%sstore: it would take each call of the cell named store for that question", at)
	}
	if !s.HasSockets() {
		v.require(s.Path == "" && s.Sockets == 0, "%spath and sockets are not for the protocol %s", at, s.Protocol)
		return
	}
	if s.Protocol == ProtocolHTTP {
		v.require(urlPathPattern.MatchString(s.Path), "%spath: %q is not a plain path that starts with /", at, s.Path)
	} else {
		v.require(s.Path == "", "%spath is for the protocol http only", at)
	}
	v.require(!s.Ordered, "%sordered: over %s, calls go on separate sockets and can pass each other", at, s.Protocol)
	v.require(1 <= s.Sockets && s.Sockets <= maxSockets, "%ssockets: %d is not between 1 and %d", at, s.Sockets, maxSockets)
}
