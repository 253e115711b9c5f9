package sim

import (
	"slices"

	"larchfield.example/unidose/internal/core/confirm"
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
)

// decisions is what each replica of a cell has decided, whatever its peers have heard of that.
type decisions struct {
	holders map[confirm.Digest][]uint64
	// shared has, by id, the last entry up to which two others have decided as that replica has since its start.
	shared [replica.Size + 1]uint64
}

// take follows a job's Run.
func (d *decisions) take(id uint64, job *replica.Job) {
	if d.holders == nil {
		d.holders = map[confirm.Digest][]uint64{}
	}
	for i, value := range job.Digests() {
		digest := confirm.Digest{Index: job.Entries()[i].GetIndex(), Value: value}
		if !slices.Contains(d.holders[digest], id) {
			d.holders[digest] = append(d.holders[digest], id)
		}
		if holders := d.holders[digest]; len(holders) > replica.Size/2 {
			for _, holder := range holders {
				d.shared[holder] = max(d.shared[holder], digest.Index)
			}
		}
	}
}

// checkConfirmed fails unless three replicas have decided alike all that an answer tells.
func (r *replicaNode) checkConfirmed(answer replica.Answer) {
	putOff := answer.Unavailable || answer.Refusal == engine.Halted || answer.Refusal == engine.Overloaded
	if answer.AsOf == 0 && !putOff {
		r.w.fail("%s gave an answer that waited for no peer", r)
	}
	if shared := r.cell.decisions.shared[r.id]; answer.AsOf > shared {
		r.w.fail("%s answered as of entry %d, though three replicas have decided alike only up to %d", r, answer.AsOf, shared)
	}
}

// checkCheckpoint fails if one that peers may copy freely is more than three replicas have decided alike.
func (r *replicaNode) checkCheckpoint(checkpoint *wire.Checkpoint) {
	if shared := r.cell.decisions.shared[r.id]; !checkpoint.Unconfirmed && checkpoint.Index > shared {
		r.w.fail("%s wrote entry %d as confirmed, though three replicas have decided alike only up to %d", r, checkpoint.Index, shared)
	}
}
