package shelf

import (
	"fmt"

	"larchfield.example/unidose/internal/core/wire"
)

// Entry is one line of a history.
type Entry struct {
	// ID and AdmittedMS are those of the task that added it.
	ID         string
	AdmittedMS int64
	Tag        string
	Value      []byte

	// Position is zero for an entry that counts for every task: one from another cell,
	// or one that an incident proves.
	Position uint64
	// Rank sorts the entries of one position.
	Rank     uint64
	Incident string
	// Moves is the tenant's count of moves when the task added it.
	Moves uint64
}

// Cut returns the first entry of an encoded wire.History, which points into it, and the rest.
func Cut(history []byte) (entry Entry, rest []byte, err error) {
	var decoded wire.HistoryEntry
	field, rest, err := wire.CutField(history)
	if err == nil {
		err = decoded.UnmarshalVTUnsafe(field.Content)
	}
	return Entry{decoded.Id, decoded.AdmittedMs, decoded.Tag, decoded.Value, decoded.Position, decoded.Rank, decoded.Incident, decoded.Moves}, rest, err
}

// Decode returns all of a history's entries. They point into it.
func Decode(history []byte) (entries []Entry, err error) {
	for len(history) > 0 {
		var entry Entry
		if entry, history, err = Cut(history); err != nil {
			return nil, fmt.Errorf("decoding a history: %w", err)
		}
		entries = append(entries, entry)
	}
	return entries, nil
}

// Append adds entries to an encoded wire.History.
func Append(history []byte, entries ...Entry) []byte {
	for _, e := range entries {
		encoded := wire.HistoryEntry{
			Id: e.ID, AdmittedMs: e.AdmittedMS, Tag: e.Tag, Value: e.Value, Position: e.Position, Rank: e.Rank, Incident: e.Incident, Moves: e.Moves,
		}
		// Through wire.AppendField, each would be allocated.
		history = wire.GrowByField(history, wire.HistoryEntries, encoded.SizeVT())
		_, _ = encoded.MarshalToSizedBufferVT(history) // Only foreign message types can fail to encode.
	}
	return history
}
