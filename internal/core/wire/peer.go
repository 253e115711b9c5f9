package wire

// A BorrowedPeerMessage is decoded with no copy of its Raft, which has the log's entries and is decoded again at once.
type BorrowedPeerMessage struct{ PeerMessage }

// UnmarshalVT leaves Raft pointing into frame.
func (m *BorrowedPeerMessage) UnmarshalVT(frame []byte) error {
	return eachField(frame, func(field Field) error {
		if field.Number != peerRaft || field.Content == nil {
			return m.PeerMessage.UnmarshalVT(field.Whole)
		}
		m.Raft = append(m.Raft, field.Content)
		return nil
	})
}
