package wire

// DecodeEntry checks an entry's checksum, and decodes all but the items of its sections.
// Its proposals point into data, which must never change. Its header does not.
func DecodeEntry(data []byte) (*Entry, error) {
	if isSpoiled(data) {
		return nil, ErrSpoiled
	}
	entry := &Entry{}
	for len(data) > 0 {
		field, rest, err := CutField(data)
		switch {
		case err != nil:
		case field.Number == EntryProposals:
			err = entry.UnmarshalVTUnsafe(field.Whole)
		default:
			err = entry.UnmarshalVT(field.Whole)
		}
		if err != nil {
			return nil, err
		}
		data = rest
	}
	return entry, nil
}
