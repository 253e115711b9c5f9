package wire

// maxKept bounds the memory that one large entry leaves behind.
const maxKept = 4096

// EntryDecoder decodes one entry after another, with the same memory for their proposals and
// sections. The zero value is ready to use.
type EntryDecoder struct {
	proposals kept[Proposal]
	sections  kept[Section]
}

// kept has messages that are used again. The first used of them are taken.
type kept[M any] struct {
	all  []*M
	used int
}

func (k *kept[M]) take() *M {
	if k.used++; k.used > len(k.all) {
		k.all = append(k.all, new(M))
	}
	return k.all[k.used-1]
}

// since returns those that have been taken since that many were.
func (k *kept[M]) since(used int) []*M { return k.all[used:k.used:k.used] }

// reset clears them, or one that is not used again would keep the whole of its old entry in memory.
func (k *kept[M]) reset() {
	for _, message := range k.since(0) {
		var zero M
		*message = zero
	}
	if k.used = 0; len(k.all) > maxKept {
		k.all = nil
	}
}

// DecodeEntry is Decode for an entry that stays valid.
func DecodeEntry(data []byte) (*Entry, error) { return new(EntryDecoder).Decode(data) }

// Decode checks an entry's checksum, and decodes all but the items of its sections. Its header may be kept.
// Its proposals are valid until the next Decode, and point into data, which must never change.
func (d *EntryDecoder) Decode(data []byte) (*Entry, error) {
	d.proposals.reset()
	d.sections.reset()
	if isSpoiled(data) {
		return nil, ErrSpoiled
	}
	entry := &Entry{}
	err := eachField(data, func(field Field) error {
		if field.Number == EntryProposals && field.Content != nil {
			return d.decodeProposal(field.Content)
		}
		return entry.UnmarshalVT(field.Whole)
	})
	if err != nil {
		return nil, err
	}
	entry.Proposals = d.proposals.since(0)
	return entry, nil
}

func (d *EntryDecoder) decodeProposal(data []byte) error {
	proposal, earlier := d.proposals.take(), d.sections.used
	err := eachField(data, func(field Field) error {
		if field.Number == proposalSections && field.Content != nil {
			return d.sections.take().UnmarshalVTUnsafe(field.Content)
		}
		return proposal.UnmarshalVT(field.Whole)
	})
	proposal.Sections = d.sections.since(earlier)
	return err
}

func eachField(message []byte, take func(Field) error) error {
	for len(message) > 0 {
		field, rest, err := CutField(message)
		if err == nil {
			err = take(field)
		}
		if err != nil {
			return err
		}
		message = rest
	}
	return nil
}
