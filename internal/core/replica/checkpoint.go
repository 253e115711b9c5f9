package replica

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/invariant"
	"larchfield.example/unidose/internal/core/wire"
)

const (
	// checkpointTicks is counted in the log, so that all replicas take their
	// checkpoints at the same entries and can compare them.
	checkpointTicks = 10
	keptDigests     = 4
	// A checkpoint with fewer than fewWrites is written at once. It takes the disk about as
	// long as an entry does, so to wait would only leave more to replay after a crash.
	fewWrites = 16
)

// ErrDiverged means that this replica's state is not that of its peers.
var ErrDiverged = errors.New("this replica's state has diverged from its cell's")

func (r *Replica) checkpoint(id entryID) {
	a := &r.applier
	saved, writes := r.engine.Save()
	digest := chain(a.digests[len(a.digests)-1].Value, saved)
	a.digests = append(a.digests, &wire.Digest{Index: id.index, Value: digest, Stretch: r.engine.Lineage().Stretch})
	a.digests = a.digests[max(0, len(a.digests)-keptDigests):]
	a.unwritten.add(&wire.Checkpoint{
		Index: id.index, Term: id.term, Digest: digest, Seqs: slices.Clone(a.seqs[:]), Engine: saved,
		Build: a.span.build, SpanOpen: !a.span.closed,
	}, writes)
}

// checkpointIfDue follows a tick. The replicas take a checkpoint together, but write
// it in turn, so that a majority always has its disk free for the log.
func (r *Replica) checkpointIfDue(id entryID) {
	a, phase := &r.applier, r.engine.AllTicks()%checkpointTicks
	if phase == 0 {
		r.checkpoint(id)
	}
	ourTurn := phase == (r.ID-1)*checkpointTicks/Size
	if u := &a.unwritten; u.newest != nil && (ourTurn || r.stopping() || len(u.writes[len(u.writes)-1]) < fewWrites) {
		u.due = true
	}
}

// writeCheckpoint starts a write of all that has gathered during the last one.
func (r *Replica) writeCheckpoint() {
	if u := &r.applier.unwritten; u.writing == 0 && (u.due || u.full()) {
		r.effects.Checkpoint = u.beginWrite()
	}
}

// chain hashes a checkpoint together with the digest of the one before, so a replica that
// once differed differs in every later digest. The saved state includes the engine's own
// digest, which covers the writes.
func chain(previous uint64, saved []byte) uint64 {
	hash := xxhash.New()
	_, _ = hash.Write(binary.BigEndian.AppendUint64(nil, previous))
	_, _ = hash.Write(saved)
	return hash.Sum64()
}

// CheckpointWritten says that the CheckpointWrite is synced.
func (r *Replica) CheckpointWritten() {
	a := &r.applier
	invariant.Assert(a.unwritten.writing > 0 && a.unwritten.writingID.index >= r.log.saved.index, "checkpoints reach the disk in order")
	r.log.saved = a.unwritten.writingID
	for range a.unwritten.endWrite() {
		r.engine.Saved()
	}

	keepBytes := r.KeepLogBytes
	if a.snapshotsOut > 0 || r.now < a.keepLogUntil {
		keepBytes *= catchUpFactor
	}
	// Raft still reads the entries that it hasn't counted as applied.
	r.log.compact(min(r.log.saved.index, r.node.BasicStatus().Applied), keepBytes)
}

// restore puts the engine at a checkpoint that is on the disk, or nil for none.
func (r *Replica) restore(checkpoint *wire.Checkpoint) error {
	restored, err := engine.Restore(r.Cell, r.Rules, r.disk, checkpoint.GetEngine())
	if err != nil {
		return fmt.Errorf("restoring the checkpoint: %w", err) // It is ErrDamaged only if the disk said so.
	}
	r.engine = restored
	a := &r.applier
	a.index, a.unwritten = checkpoint.GetIndex(), unwritten{}
	a.span = span{checkpoint.GetBuild(), !checkpoint.GetSpanOpen(), a.index}
	a.digests = []*wire.Digest{{Index: a.index, Value: checkpoint.GetDigest(), Stretch: restored.Lineage().Stretch}}
	copy(a.seqs[:], checkpoint.GetSeqs())
	return nil
}

// A poll is what this replica and the peers that it hears have for one checkpoint.
type poll struct {
	// commonest is the digest that most have, and agreeing how many have it.
	commonest         uint64
	agreeing, missing int
}

// pollDigests leaves out a peer in another stretch at the same index. It has a different
// log, which is for watchForks to deal with.
func (r *Replica) pollDigests(own *wire.Digest) poll {
	p, counts := poll{own.Value, 1, Size - 1}, map[uint64]int{own.Value: 1}
	for _, peer := range r.heard() {
		for _, theirs := range peer.heartbeat.Digests {
			if theirs.Index == own.Index && theirs.Stretch == own.Stretch {
				p.missing--
				if counts[theirs.Value]++; counts[theirs.Value] > p.agreeing {
					p.commonest, p.agreeing = theirs.Value, counts[theirs.Value]
				}
				break
			}
		}
	}
	return p
}

// compareDigests stops this replica if three peers agree against it.
func (r *Replica) compareDigests() {
	for _, own := range r.applier.digests {
		if p := r.pollDigests(own); p.agreeing >= quorum && p.commonest != own.Value {
			r.fail(fmt.Errorf("%w: digest %016x at entry %d, where three peers have %016x",
				ErrDiverged, own.Value, own.Index, p.commonest))
		}
	}
}

// comparison is that of the newest checkpoint whose digests prove something, or nil. A
// digest that is missing might agree with any other. The leader puts the comparison in the
// log, so that a halt reaches every replica and outlasts a restart.
func (r *Replica) comparison() *wire.Comparison {
	for _, own := range slices.Backward(r.applier.digests) {
		if p := r.pollDigests(own); p.agreeing >= quorum || p.agreeing+p.missing < quorum {
			return &wire.Comparison{Index: own.Index, Agreed: p.agreeing >= quorum}
		}
	}
	return nil
}
