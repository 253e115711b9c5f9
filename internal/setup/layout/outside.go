package layout

import (
	"fmt"
	"path/filepath"
	"strings"

	"larchfield.example/unidose/internal/setup/config"
)

// Outside says where an existing outside system is, and what it can do.
type Outside struct {
	System     string
	Address    string
	Ordered    bool
	Settle     bool
	Store      bool
	Repeatable bool
	// Instance is empty for the unnamed one. With no Tenants it serves all that no other has.
	Instance string
	Tenants  []string
	// Protocol is empty for the contract's.
	Protocol string
	// Mapping is an absolute path, if the protocol is rest.
	Mapping string
	// Token is one too, if the protocol is once. So is CA, which turns on TLS.
	Token, CA string
	// A system that is not on loopback needs one of these.
	TLS, Insecure bool
	Real          bool
	// Standin asks for one, in place of an Address.
	Standin bool
}

// standinWord takes the place of an address.
const standinWord = "standin"

// OutsideForm is what ParseOutside reads.
//
// The words ordered, settle, store, repeatable, real, tls and insecure each turn on the field of that name in config.System,
// which says what it gains, why it is off and when to turn it on, and names its journal entry.
const OutsideForm = "SYSTEM[/INSTANCE]=HOST:PORT[,for=ID+ID...][,ordered][,settle][,store][,repeatable][,real][,http|mllp|rest=FILE|go|once,token=FILE,ca=FILE][,tls|insecure]"

// ParseOutside reads OutsideForm. Init checks the system and the address.
func ParseOutside(text string) (Outside, error) {
	system, rest, ok := strings.Cut(text, "=")
	system, instance, named := strings.Cut(system, "/")
	if !ok || named && instance == "" {
		return Outside{}, fmt.Errorf("%q is not %s", text, OutsideForm)
	}
	fields := strings.Split(rest, ",")
	outside := Outside{System: system, Instance: instance, Address: fields[0], Standin: fields[0] == standinWord}
	files := map[string]*string{config.ProtocolREST: &outside.Mapping, "token": &outside.Token, "ca": &outside.CA}
	for _, word := range fields[1:] {
		if tenants, isFor := strings.CutPrefix(word, "for="); isFor {
			outside.Tenants = append(outside.Tenants, strings.Split(tenants, "+")...)
			continue
		}
		if outside.Standin {
			return Outside{}, fmt.Errorf("%q: a stand-in takes no word but for=ID+ID", text)
		}
		if key, file, _ := strings.Cut(word, "="); file != "" && files[key] != nil {
			var err error
			if *files[key], err = filepath.Abs(file); err != nil {
				return Outside{}, err
			}
			if word = key; key != config.ProtocolREST {
				continue
			}
		}
		switch word {
		case "repeatable":
			outside.Repeatable = true
		case "ordered":
			outside.Ordered = true
		case "settle":
			outside.Settle = true
		case "store":
			outside.Store = true
		case "real":
			outside.Real = true
		case "tls":
			outside.TLS = true
		case "insecure":
			outside.Insecure = true
		case config.ProtocolHTTP, config.ProtocolMLLP, config.ProtocolREST, config.ProtocolGo, config.ProtocolOnce:
			if outside.Protocol != "" {
				return Outside{}, fmt.Errorf("%q names two protocols", text)
			}
			outside.Protocol = word
		default:
			return Outside{}, fmt.Errorf("%q: %q is not for=ID+ID, ordered, settle, store, repeatable, real, http, mllp, rest=FILE, go, once, token=FILE, ca=FILE, tls or insecure", text, word)
		}
	}
	if outside.Protocol == config.ProtocolREST && outside.Mapping == "" {
		return Outside{}, fmt.Errorf("%q: rest needs its mapping, as rest=FILE", text)
	}
	return outside, nil
}

func (o Outside) plan() config.System {
	system := config.System{
		Name: o.System, Instance: o.Instance, Tenants: o.Tenants,
		Address: o.Address, Ordered: o.Ordered, Settle: o.Settle, Protocol: o.Protocol, Insecure: o.Insecure,
		Repeatable: o.Repeatable, Mapping: o.Mapping, TokenFile: o.Token, Real: o.Real,
	}
	if o.Store {
		system.Store = new(true)
	}
	if o.TLS || o.CA != "" {
		system.TLS = &config.TLS{CA: o.CA}
	}
	system.DefaultProtocol()
	return system
}
