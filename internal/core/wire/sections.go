package wire

import (
	"fmt"
	"slices"

	"larchfield.example/unidose/internal/core/wire/batch"
)

// headBytes is room for the head of most runs.
const headBytes = 32

// Batch puts commands and replies into sections, in the order that they are added.
// The zero value is ready to use.
type Batch struct {
	sections []*Section
	// open is the last section, if items may be added to it. bytes is about the size of the others.
	open   *Section
	bytes  int
	sender batch.Sender
	stream batch.Stream
}

// SectionsOf returns the sections of a Batch of those commands.
func SectionsOf(commands ...*Command) []*Section {
	var b Batch
	for _, command := range commands {
		b.Add(command)
	}
	return b.Take()
}

// Add adds a command as one item.
func (b *Batch) Add(command *Command) {
	if admit := command.GetAdmit(); admit != nil {
		section := b.last(Section_ADMISSIONS)
		section.Items = batch.AppendAdmission(section.Items, &b.sender, batch.Admission{
			Sender: batch.Sender{By: admit.By, Door: admit.Door}, Tenant: admit.Tenant, ID: admit.Id, Request: admit.Request,
		})
		return
	}
	section, size := b.last(Section_COMMANDS), command.SizeVT()
	section.Items = Append(batch.BeginItem(section.Items, size), command, size)
}

// AddAdmission adds one of a run.
func (b *Batch) AddAdmission(run *batch.Run, index int) {
	section := b.last(Section_ADMISSIONS)
	if index == 0 {
		section.Items = slices.Grow(section.Items, run.Bytes()+headBytes)
	}
	section.Items = run.AppendTo(section.Items, &b.sender, index)
}

// AddReply adds a reply that has only its call's short name. See Section_REPLIES for who may.
func (b *Batch) AddReply(reply batch.Reply) {
	section := b.last(Section_REPLIES)
	section.Items = batch.AppendReply(section.Items, &b.stream, reply)
}

// last returns the open section, having begun one unless that is of the kind.
func (b *Batch) last(kind Section_Kind) *Section {
	if b.open == nil || b.open.Kind != kind {
		b.bytes, b.open = b.Bytes(), &Section{Kind: kind}
		b.sections = append(b.sections, b.open)
	}
	return b.open
}

// AddSections adds sections as they are. They are shared, and never changed.
func (b *Batch) AddSections(sections []*Section) {
	for _, section := range sections {
		b.bytes, b.open, b.sections = b.Bytes()+section.SizeVT(), nil, append(b.sections, section)
	}
}

// Bytes is about the size of the sections so far.
func (b *Batch) Bytes() int { return b.bytes + len(b.open.GetItems()) }

// Take returns the sections, and leaves the Batch empty.
func (b *Batch) Take() (sections []*Section) {
	sections, *b = b.sections, Batch{}
	return sections
}

// Stamp replaces whatever source the sections claim by the one that a certificate has proven.
func Stamp(sections []*Section, shim, system string) {
	for _, section := range sections {
		section.Shim, section.System = shim, system
	}
}

// FromShim reports whether the section came from a shim, and not from its proposal's replica.
func (s *Section) FromShim() bool { return s.Shim != "" || s.System != "" }

// CommandOf returns an admission as a command.
func CommandOf(a batch.Admission) *Command {
	return &Command{Kind: &Command_Admit{Admit: &Admit{Tenant: a.Tenant, Id: a.ID, Request: a.Request, By: a.By, Door: a.Door}}}
}

// CommandsOf returns the items of sound sections as commands. A reply in the short form
// has its number in place of its call's id, as in "#7". It is too slow for the engine.
func CommandsOf(sections []*Section) (commands []*Command) {
	for _, section := range sections {
		switch section.Kind {
		case Section_COMMANDS:
			for item, rest := []byte(nil), section.Items; len(rest) > 0; {
				item, rest = batch.CutItem(rest)
				if command := new(Command); item != nil && command.UnmarshalVT(item) == nil {
					commands = append(commands, command)
				}
			}
		case Section_ADMISSIONS:
			admissions := batch.ReadAdmissions(section.Items)
			for a, status := admissions.Next(); status == batch.Sound; a, status = admissions.Next() {
				commands = append(commands, CommandOf(a))
			}
		case Section_REPLIES:
			replies := batch.ReadReplies(section.Items)
			for r, status := replies.Next(); status == batch.Sound; r, status = replies.Next() {
				reply := &Reply{Call: fmt.Sprint("#", r.Call.Number), Body: r.Body}
				commands = append(commands, &Command{Kind: &Command_Reply{Reply: reply}})
			}
		}
	}
	return commands
}
