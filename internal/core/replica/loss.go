package replica

import (
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"

	"larchfield.example/unidose/internal/core/wire"
)

// The ways in which a disk can be known to have lost what its replica once promised.
// A suspect's disk only may have, which is why an operator can vouch for it.
const (
	// SetAside: the disk was damaged, and the replica went on with a blank one.
	SetAside = "set_aside"
	// Blank: the replica started with nothing. It can't tell a new cell from a wiped disk.
	Blank = "blank"
	// RolledBack: the marker counts syncs that the disk lacks, or its name has had a later life.
	RolledBack = "rolled_back"
)

// LostDiskError refuses an operator's word for a disk that is known not to be current.
type LostDiskError struct{ Loss string }

func (e *LostDiskError) Error() string {
	return fmt.Sprintf("nobody can vouch for its disk (%s): it must first catch up from three trusted peers, or from all four", e.Loss)
}

// Loss returns how the disk is known to have lost something, or "". Every write of
// the log repeats it until the replica has caught up, so no restart hides it.
func (s Saved) Loss() string {
	switch {
	case s.Head == nil && s.SetAside:
		return SetAside
	case s.Head == nil:
		return Blank
	case s.Head.Loss != "":
		return s.Head.Loss
	case s.Marker != nil && !s.matchesMarker():
		return RolledBack
	}
	return ""
}

// matchesMarker reports whether there is a marker, and it proves the disk current.
// The disk may be one sync ahead of the marker, and that sync may have been the
// first of a new incarnation. No message that rested on it has left.
func (s Saved) matchesMarker() bool {
	marker, onDisk := s.Marker, s.Head.GetMarker()
	if marker == nil || onDisk == nil {
		return false
	}
	return onDisk.Incarnation == marker.Incarnation && onDisk.Syncs >= marker.Syncs || marker.EqualVT(s.Head.Inherited)
}

// maxLeftMarkers is how many of a disk's earlier hosts, or boots, it remembers.
const maxLeftMarkers = 8

// leftMarkers is for the heads that a replica will write. A disk that starts without its marker may have left it on another host.
func (s Saved) leftMarkers() []*wire.Marker {
	if s.Head.GetMarker() == nil || s.matchesMarker() {
		return s.Head.GetLeft()
	}
	left := append(slices.Clone(s.Head.Left), s.Head.Marker)
	return left[max(0, len(left)-maxLeftMarkers):]
}

// MarkerIsOutdated reports whether the disk has all that the marker counts, and has run elsewhere since.
// Such a marker says nothing for or against the disk, so the shell must take it for none.
func (s Saved) MarkerIsOutdated() bool {
	return s.Marker != nil && !s.matchesMarker() && slices.ContainsFunc(s.Head.GetLeft(), func(left *wire.Marker) bool {
		return left.Incarnation == s.Marker.Incarnation && left.Syncs >= s.Marker.Syncs
	})
}

// ErrOtherMachine refuses an operator's word for a disk that may be a copy. Its first machine may still have
// a marker, and could then make a majority with two replicas that have not heard of the vouch. A machine that
// has been off has none, and comes back as a suspect.
var ErrOtherMachine = errors.New("its disk was last used on another machine, or under another host name: " +
	"make sure that the old machine has been switched off or rebooted, and vouch again with --old-machine-is-off")

// A Word is what an operator attests, beyond that a disk is current.
type Word struct {
	// OldMachineIsOff says that the machine which last used the disk has been off since then.
	OldMachineIsOff bool
}

// Check returns why the word will not do on that machine, for a disk with that loss which was last trusted on the other.
func (w Word) Check(loss string, trustedOn, machine uint64) error {
	switch {
	case loss != "":
		return &LostDiskError{loss}
	case w.OldMachineIsOff, trustedOn == 0, trustedOn == machine:
		return nil
	}
	return ErrOtherMachine
}

// trustedOn stays as it was until the replica is trusted, so that no start on a new machine hides the old one.
func (r *Replica) trustedOn() uint64 {
	if r.trust.trusted {
		return r.Machine
	}
	return r.trust.trustedOn
}

// Vouch is the operator's word that this replica's disk is current.
func (r *Replica) Vouch(word Word) error {
	if err := word.Check(r.trust.loss, r.trustedOn(), r.Machine); err != nil || r.trust.trusted {
		return err
	}
	if !r.termIsConfirmed() {
		r.leapTerms()
	}
	r.takeVouchedLife()
	r.becomeTrusted()
	return nil
}

// termLeap is far more terms than a cell's elections ever use.
const termLeap = 1 << 32

// leapTerms guards against an operator who is wrong. Old disks could win a term that their
// lost history had used, and Raft takes two entries with one term and index for the same. The
// leap is random, since one backup may be restored twice.
func (r *Replica) leapTerms() {
	r.node.AdoptTerm(r.ID%Size+1, r.node.BasicStatus().GetTerm()+termLeap+r.random.Uint64N(termLeap))
}

// termIsConfirmed reports whether this replica follows a leader in the term that three trusted
// peers are in. No later term can have been won then, and a leap would only depose that leader.
func (r *Replica) termIsConfirmed() bool {
	agreeing := 0
	for _, peer := range r.heard() {
		if peer.heartbeat.Trusted && peer.heartbeat.Term == r.status.GetTerm() {
			agreeing++
		}
	}
	return agreeing >= quorum && r.status.Lead != raft.None
}
