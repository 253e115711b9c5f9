package oncetest

import (
	"go/types"
	"slices"
	"strings"
)

// No reading of source can find all I/O. So the kit knows which parts of the standard library, and of
// ours, only compute, and refuses the rest.

// purePackages may end in "/", for all beneath. Those that take a reader or a writer are as pure as it is.
var purePackages = strings.Fields(`bufio bytes cmp compress/ container/ crypto/aes crypto/cipher crypto/hkdf crypto/hmac
	crypto/md5 crypto/pbkdf2 crypto/sha1 crypto/sha256 crypto/sha3 crypto/sha512 crypto/subtle embed encoding encoding/ errors fmt
	hash hash/adler32 hash/crc32 hash/crc64 hash/fnv html io iter maps math math/ net/mail net/netip net/url path reflect regexp
	regexp/ slices sort strconv strings sync sync/atomic text/scanner text/tabwriter time unicode unicode/ ` +
	library + "once " + library + "once/er7 " + library + "once/strictjson")

// exceptions has the prefixes of the functions that are not like the rest of their package.
var exceptions = map[string]string{
	"fmt":      "Print Scan",
	"io/fs":    "ReadFile",
	"time":     "LoadLocation",
	"net":      "CIDRMask IPv4 JoinHostPort Parse SplitHostPort",
	"net/http": "CanonicalHeaderKey StatusText",
}

// isImpure is false for the application's own packages, which are read, and for those of other modules, which can't be.
func (s *source) isImpure(from *types.Package) bool {
	return from != nil && s.judged[from.Path()] && !slices.ContainsFunc(purePackages, func(pure string) bool {
		return pure == from.Path() || strings.HasSuffix(pure, "/") && strings.HasPrefix(from.Path(), pure)
	})
}

func (s *source) mayDoIO(function *types.Func) bool {
	if receiver := function.Signature().Recv(); receiver != nil {
		isAddress := strings.HasPrefix(strings.TrimPrefix(receiver.Type().String(), "*"), "net.IP") && !strings.HasSuffix(receiver.Type().String(), "Conn")
		return s.isImpure(function.Pkg()) && !isAddress
	}
	isException := slices.ContainsFunc(strings.Fields(exceptions[function.Pkg().Path()]), func(prefix string) bool {
		return strings.HasPrefix(function.Name(), prefix)
	})
	return s.isImpure(function.Pkg()) != isException
}

// leadsOutside reports whether a variable that the rules did not make could be a file, a socket or the like.
func (s *source) leadsOutside(variable *types.Var) bool {
	kind := types.Unalias(variable.Type())
	if isGlobal(variable) && s.isImpure(variable.Pkg()) {
		return kind != types.Universe.Lookup("error").Type()
	}
	pointer, isPointer := kind.(*types.Pointer)
	if isPointer {
		kind = types.Unalias(pointer.Elem())
	}
	named, isNamed := kind.(*types.Named)
	if !isNamed || named.Obj().Pkg() == nil || !isPointer && !types.IsInterface(named) || named.String() == "net.IPNet" {
		return false
	}
	from := named.Obj().Pkg()
	return s.isImpure(from) || from.Path() == "io" || from.Path() == "bufio"
}
