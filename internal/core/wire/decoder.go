package wire

const (
	commandAdmit = 1
	commandReply = 2
	// maxKeptCommands bounds the memory that one large entry leaves behind.
	maxKeptCommands = 4096
)

// EntryDecoder decodes entries as UnmarshalVT does, but allocates nothing for an
// Admit or a Reply, which nearly all commands are. The zero value is ready to use.
type EntryDecoder struct {
	// kept is for the commands of one entry after another, and used of it are taken.
	kept []*keptCommand
	used int
}

type keptCommand struct {
	command Command
	asAdmit Command_Admit
	asReply Command_Reply
	admit   Admit
	reply   Reply
}

// Decode returns an entry whose Admit and Reply commands are valid until the next
// Decode. Their strings and bytes point into data, which must never change.
func (d *EntryDecoder) Decode(data []byte) (*Entry, error) {
	// A command that is not used again would keep the whole of its old entry in memory.
	for _, k := range d.kept[:min(d.used+1, len(d.kept))] {
		k.admit, k.reply = Admit{}, Reply{}
	}
	d.used = 0
	if isSpoiled(data) {
		return nil, ErrSpoiled
	}
	entry := &Entry{}
	for len(data) > 0 {
		field, rest, err := CutField(data)
		if err != nil {
			return nil, err
		}
		if field.Number == EntryProposals && field.Content != nil {
			proposal := &Proposal{}
			entry.Proposals = append(entry.Proposals, proposal)
			err = d.decodeProposal(proposal, field.Content)
		} else {
			err = entry.UnmarshalVT(field.Whole)
		}
		if err != nil {
			return nil, err
		}
		data = rest
	}
	return entry, nil
}

func (d *EntryDecoder) decodeProposal(proposal *Proposal, data []byte) error {
	for len(data) > 0 {
		field, rest, err := CutField(data)
		if err != nil {
			return err
		}
		if command := d.reuse(field); command != nil {
			proposal.Commands = append(proposal.Commands, command)
		} else if err := proposal.UnmarshalVT(field.Whole); err != nil {
			return err
		}
		data = rest
	}
	return nil
}

// reuse returns nil unless a proposal's field is one sound Admit or Reply.
func (d *EntryDecoder) reuse(field Field) *Command {
	kind, rest, err := CutField(field.Content)
	if field.Number != ProposalCommands || err != nil || len(rest) > 0 || kind.Content == nil || d.used == maxKeptCommands {
		return nil
	}
	if d.used == len(d.kept) {
		d.kept = append(d.kept, &keptCommand{})
	}
	k := d.kept[d.used]
	switch kind.Number {
	case commandAdmit:
		k.admit = Admit{}
		k.command.Kind, k.asAdmit.Admit = &k.asAdmit, &k.admit
		err = k.admit.UnmarshalVTUnsafe(kind.Content)
	case commandReply:
		k.reply = Reply{}
		k.command.Kind, k.asReply.Reply = &k.asReply, &k.reply
		err = k.reply.UnmarshalVTUnsafe(kind.Content)
	default:
		return nil
	}
	if err != nil {
		return nil
	}
	d.used++
	return &k.command
}
