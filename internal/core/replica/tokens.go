package replica

import (
	"errors"
	"slices"

	"github.com/cespare/xxhash/v2"

	"larchfield.example/unidose/internal/core/wire"
)

// Vouching is the one thing that a token does without passing through the log, and
// it is done to a replica that may have been away, or restored from an old copy, while
// the token was revoked. So replicas tell a suspect peer which tokens are barred, and it
// takes a token's word only once two have done so. One of any three has each revocation in
// its log, though with no majority it may never learn that the entry was committed.

// These are why a token's vouch has no effect.
var (
	ErrBarred = errors.New("the token is revoked or has expired")
	// ErrTooFewPeers is not final.
	ErrTooFewPeers = errors.New("too few peers have said whether the token is revoked")
)

// VouchAs is Vouch for the holder of the named token. It must be called WithEngine.
func (r *Replica) VouchAs(sender string, word Word) error {
	if r.bars(sender) {
		return ErrBarred
	}
	if err := word.Check(r.trust.loss, r.trustedOn(), r.Machine); err != nil {
		return err
	}
	if !r.trust.trusted && !r.knowsEveryRevocation() {
		return ErrTooFewPeers
	}
	return r.Vouch(word)
}

func (r *Replica) bars(sender string) bool {
	hash := xxhash.Sum64String(sender)
	for _, peer := range r.heard() {
		if slices.Contains(peer.heartbeat.BarredTokens, hash) {
			return true
		}
	}
	return r.engine.Bars(sender) || slices.Contains(r.unappliedRevocations(), hash)
}

// knowsEveryRevocation is for a suspect. A peer tells it nothing until that peer has heard it.
func (r *Replica) knowsEveryRevocation() bool {
	logs := 1
	for _, peer := range r.heard() {
		told := peer.knowsUs && peer.heartbeat.HearsYou
		if told && peer.heartbeat.LastIndex > 0 {
			logs++
		}
	}
	return logs >= quorum
}

// barredTokens returns the hashes of their names, or nothing unless a peer is suspect.
func (r *Replica) barredTokens() (hashes []uint64) {
	suspects := false
	for _, peer := range r.heard() {
		suspects = suspects || !peer.heartbeat.Trusted
	}
	if !suspects {
		return nil
	}
	for _, token := range r.view.tokens.GetTokens() {
		if token.Ended(r.view.earliestMS) {
			hashes = append(hashes, xxhash.Sum64String(token.Name))
		}
	}
	return append(hashes, r.unappliedRevocations()...)
}

// A revocationSearch is what has been found in the log up to an entry, so that none is decoded twice.
type revocationSearch struct {
	through entryID
	found   []loggedRevocation
}

type loggedRevocation struct{ index, hash uint64 }

// unappliedRevocations returns the hashes of the names that entries beyond the applied ones would revoke.
func (r *Replica) unappliedRevocations() (hashes []uint64) {
	search := &r.revocations
	if term, err := r.log.Term(search.through.index); err != nil || term != search.through.term {
		*search = revocationSearch{} // Those entries have been overwritten or dropped.
	}
	last := r.log.last()
	for _, entry := range r.log.slice(max(search.through.index, r.applier.index, r.log.base().index)+1, last.index) {
		for _, name := range revokedIn(entry.Data) {
			search.found = append(search.found, loggedRevocation{entry.GetIndex(), xxhash.Sum64String(name)})
		}
	}
	search.through = last
	search.found = slices.DeleteFunc(search.found, func(found loggedRevocation) bool { return found.index <= r.applier.index })
	for _, found := range search.found {
		hashes = append(hashes, found.hash)
	}
	return hashes
}

func revokedIn(data []byte) (names []string) {
	entry, _ := wire.DecodeEntry(data) // One that can't be decoded revokes nothing.
	var sections []*wire.Section
	for _, proposal := range entry.GetProposals() {
		sections = append(sections, proposal.Sections...)
	}
	sections = slices.DeleteFunc(sections, func(s *wire.Section) bool { return s.Kind != wire.Section_COMMANDS || s.FromShim() })
	for _, command := range wire.CommandsOf(sections) {
		for _, token := range command.GetAct().GetMergeTokens().GetTokens() {
			if token.Revoked != nil {
				names = append(names, token.Name)
			}
		}
	}
	return names
}
