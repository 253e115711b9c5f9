package wire

import "github.com/tidwall/gjson"

// MaxReplyBytes bounds what one reply adds to the log and to its record.
const MaxReplyBytes = 64 << 10

// MaxProofBytes is the longest reply that travels as proof: in a BadReply, or in Evidence.
const MaxProofBytes = 3 << 10

// ManualRef starts the ref of a reply that no outside system gave as it stands. A person
// made it up, or it is abridged, and then has the system's own ref as logged_ref.
const ManualRef = "manual:"

// NotFinal is the member that a connector adds to a reply if its system has marked a value as
// not final. Such a reply proves a performance, and is never the answer.
const NotFinal = "marked_not_final"

// IsNotFinal reports whether the reply has that member.
func IsNotFinal(reply []byte) bool { return gjson.GetBytes(reply, NotFinal).Exists() }
