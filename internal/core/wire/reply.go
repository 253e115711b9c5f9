package wire

// MaxReplyBytes bounds what one reply adds to the log and to its record.
const MaxReplyBytes = 64 << 10
