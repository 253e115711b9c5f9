package migrate

import (
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"
)

// packVotes turns each epoch's list of votes into format 12's batch. It spells that format out, so
// that it stays right when package batch moves on.
func packVotes(d *disk) error {
	const stateEpochs, epochStream, epochVotes = 8, 9, 11
	const voteCall, voteRequest, voteApart, voteDeadline, voteStale = 1, 2, 3, 4, 5
	for _, epoch := range d.state.children(stateEpochs) {
		var packed []byte
		for _, vote := range epoch.children(epochStream) {
			if vote.err != nil {
				return vote.err
			}
			item := []byte{byte(min(vote.uint(voteApart), 1))}
			for i, limit := range []uint64{vote.uint(voteDeadline), vote.uint(voteStale)} {
				if limit != 0 {
					item[0] |= 2 << i
					item = binary.LittleEndian.AppendUint64(item, limit)
				}
			}
			item = append(protowire.AppendString(item, vote.text(voteCall)), vote.text(voteRequest)...)
			packed = protowire.AppendBytes(packed, item)
		}
		if epoch.remove(epochStream) {
			epoch.setBytes(epochVotes, packed)
		}
	}
	return nil
}
