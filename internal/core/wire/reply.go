package wire

// MaxReplyBytes bounds what one reply adds to the log and to its record.
const MaxReplyBytes = 64 << 10

// MaxProofBytes is the longest reply that travels as proof: in a BadReply, or in Evidence.
const MaxProofBytes = 3 << 10

// ManualRef starts the ref of a reply that no outside system gave as it stands. A person
// made it up, or it is abridged, and then has the system's own ref as logged_ref.
const ManualRef = "manual:"
