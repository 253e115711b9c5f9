package keys

import (
	"crypto/tls"
	"errors"
	"fmt"
	"maps"
	"slices"

	"larchfield.example/unidose/internal/core/wire"
)

// trust says which keys are good: those of the roots, unless revoked. It is never changed.
type trust struct {
	roots   roots
	revoked revoked
}

// revoked has the furthest revocation of each node by each authority.
type revoked map[issuedTo]*wire.Revocation

type issuedTo struct{ authority, node string }

func readTrust(dir string, known revoked) (trust, error) {
	roots, err := readRoots(dir)
	if err != nil {
		return trust{}, err
	}
	revocations, err := readRevocations(RevokedFile(dir))
	if err != nil {
		return trust{}, err
	}
	t, _, err := trust{roots, known}.with(revocations)
	if err != nil {
		return trust{}, fmt.Errorf("%s: %w", RevokedFile(dir), err)
	}
	return t, nil
}

// with adds revocations, and returns those that were news. It passes over any by an
// authority that is not trusted, as it may meet during a rotation. It stops at a
// forgery, so that one message cannot keep a node checking signatures.
func (t trust) with(revocations []*wire.Revocation) (_ trust, added []*wire.Revocation, err error) {
	for _, r := range revocations {
		key := issuedTo{r.Authority, r.Node}
		if r.Below <= t.revoked[key].GetBelow() {
			continue
		}
		root := t.roots.find(r.Authority)
		if root == nil {
			continue
		}
		if !signed(root, statementOf(r), r.Signature) {
			return t, added, errors.New("a revocation is not signed by its authority")
		}
		if added == nil {
			t = t.clone()
		}
		// Anything else that the message holds is not signed, and must not be passed on.
		t.revoked[key] = &wire.Revocation{Authority: r.Authority, Node: r.Node, Below: r.Below, Signature: r.Signature}
		added = append(added, r)
	}
	return t, added, nil
}

func (t trust) clone() trust {
	clone := trust{t.roots, revoked{}}
	maps.Copy(clone.revoked, t.revoked)
	return clone
}

func (t trust) revocations() []*wire.Revocation {
	return slices.SortedFunc(maps.Values(t.revoked), func(a, b *wire.Revocation) int {
		return slices.Compare([]string{a.Node, a.Authority}, []string{b.Node, b.Authority})
	})
}

// Check returns an error if the key at the other end of a connection has been revoked,
// or its authority dropped. Expiry is only for the handshake to judge: a wrong clock or
// a late renewal must not cut connections that work.
func (t trust) Check(state tls.ConnectionState) error {
	if len(state.VerifiedChains) == 0 {
		return errors.New("the other end has proved no key")
	}
	chain := state.VerifiedChains[0]
	name, authority := PeerName(state), authorityID(chain[len(chain)-1])
	if t.roots.find(authority) == nil {
		return fmt.Errorf("the key of %s is from an authority that has been dropped", name)
	}
	if generationOf(chain[0]) < t.revoked[issuedTo{authority, name}].GetBelow() {
		return fmt.Errorf("that key of %s has been revoked", name)
	}
	return nil
}
