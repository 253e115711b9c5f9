package keys

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"math/big"
	"math/rand/v2"
	"os"

	"google.golang.org/protobuf/encoding/protojson"

	"larchfield.example/unidose/internal/core/wire"
)

// Each key of a node has a higher generation than the one before it. A revocation ends
// all of a node's keys below a generation, so the operator need not know which one was
// stolen, and a node has only one revocation to keep for each other node.
//
// The authority signs it. A shim has no log, and could not otherwise tell a revocation
// from the word of a thief who wants the honest replicas out of the way. As it is, one
// honest node is enough to spread it, and no number of stolen node keys can forge it.

// A certificate's serial number is its generation, followed by 64 random bits.
const randomSerialBits = 64

func serialFor(generation uint64) *big.Int {
	serial := new(big.Int).Lsh(new(big.Int).SetUint64(generation), randomSerialBits)
	return serial.Or(serial, new(big.Int).SetUint64(rand.Uint64()))
}

func generationOf(certificate *x509.Certificate) uint64 {
	return new(big.Int).Rsh(certificate.SerialNumber, randomSerialBits).Uint64()
}

// PeerGeneration returns that of the key at the other end of a connection, which must have proved one.
func PeerGeneration(state tls.ConnectionState) uint64 {
	return generationOf(state.VerifiedChains[0][0])
}

func statementOf(r *wire.Revocation) []byte {
	return fmt.Appendf(nil, "unidose revocation\x00%s\x00%s\x00%d", r.Authority, r.Node, r.Below)
}

// RevokeEarlier returns revocations of every key of the named nodes but the one that
// each was last issued. They have no effect until they are recorded or passed on.
func (a *Authority) RevokeEarlier(names ...string) (revocations []*wire.Revocation, err error) {
	for _, name := range names {
		current, err := a.currentGeneration(name)
		if err != nil {
			return nil, fmt.Errorf("reading the current key of %s: %w", name, err)
		}
		// An authority revokes only its own certificates. So once a stolen one has been
		// dropped, whatever its thief revoked is forgotten too.
		for _, signer := range a.signers {
			r := &wire.Revocation{Authority: authorityID(signer.Leaf), Node: name, Below: current}
			if r.Signature, err = sign(signer, statementOf(r)); err != nil {
				return nil, err
			}
			revocations = append(revocations, r)
		}
	}
	return revocations, nil
}

// Record adds revocations to the deployment's RevokedFile.
func (a *Authority) Record(revocations []*wire.Revocation) error {
	trust, err := readTrust(a.dir, nil)
	if err == nil {
		trust, _, err = trust.with(revocations)
	}
	if err != nil {
		return err
	}
	return writeRevocations(RevokedFile(a.dir), trust.revocations())
}

// Revoked returns the revocations in the deployment's RevokedFile that its authorities have signed.
func Revoked(dir string) ([]*wire.Revocation, error) {
	trust, err := readTrust(dir, nil)
	return trust.revocations(), err
}

func readRevocations(path string) ([]*wire.Revocation, error) {
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	var saved wire.Revocations
	if err := protojson.Unmarshal(text, &saved); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return saved.List, nil
}

func writeRevocations(path string, revocations []*wire.Revocation) error {
	text, err := protojson.MarshalOptions{Multiline: true}.Marshal(&wire.Revocations{List: revocations})
	if err != nil {
		return err
	}
	return write(path, text)
}
