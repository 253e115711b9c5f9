package replica

import (
	"slices"

	"github.com/cespare/xxhash/v2"
)

// Vouching is the one thing that a token does without passing through the log, and
// it is done to a replica that may have been away, or restored from an old copy, while
// the token was revoked. So replicas tell a suspect peer which tokens are barred.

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
		if token.Ended(r.view.nowMS) {
			hashes = append(hashes, xxhash.Sum64String(token.Name))
		}
	}
	return hashes
}

// Bars reports whether this replica, or a peer that it hears, knows the named token to
// be revoked or expired. It must be called WithEngine.
func (r *Replica) Bars(sender string) bool {
	for _, peer := range r.heard() {
		if slices.Contains(peer.heartbeat.BarredTokens, xxhash.Sum64String(sender)) {
			return true
		}
	}
	return r.engine.Bars(sender)
}
