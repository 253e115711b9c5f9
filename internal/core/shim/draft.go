package shim

import (
	"iter"
	"slices"
	"time"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/core/wire/batch"
)

// maxReportBytes is about as much as a replica puts in a proposal. A report goes into one whole, and an
// entry can't end within that, so a larger one would hold up all else while it is applied.
const maxReportBytes = 64 << 10

// A report is things for a cell to learn, packed as they will go into its log.
type report struct {
	// Report is nil until it is first sent.
	*wire.Report
	// sections are as they were drafted. ids has an item for each of their replies in the short form: its call's id.
	sections []*wire.Section
	ids      []byte
	// testimony is the last that it has, if any.
	testimony *wire.Testimony
	// short says that the Report has replies in the short form.
	short bool
	// bytes is about its size with every reply whole.
	bytes     int
	madeAt    time.Duration
	journaled bool
}

// drafts are the reports that have never been sent. What is added is copied into them at once.
type drafts struct {
	finished []*report
	// The rest is the one that is being written. Its last section may be in replies, whose last run is of that stream.
	replies   []byte
	stream    batch.Stream
	open      wire.Batch
	ids       []byte
	testimony *wire.Testimony
}

func (d *drafts) add(command *wire.Command) {
	d.endReplies()
	d.open.Add(command)
	if testimony := command.GetTestimony(); testimony != nil {
		d.testimony = testimony
	}
	d.finishIfFull()
}

func (d *drafts) addShort(reply batch.Reply, id string) {
	d.replies = batch.AppendReply(d.replies, &d.stream, reply)
	d.ids = append(batch.BeginItem(d.ids, len(id)), id...)
	d.finishIfFull()
}

func (d *drafts) none() bool { return len(d.finished) == 0 && d.bytes() == 0 }

func (d *drafts) bytes() int { return d.open.Bytes() + len(d.replies) + len(d.ids) }

func (d *drafts) endReplies() {
	if len(d.replies) > 0 {
		d.open.AddSections([]*wire.Section{{Kind: wire.Section_REPLIES, Items: slices.Clone(d.replies)}})
		d.replies = d.replies[:0]
	}
}

func (d *drafts) finishIfFull() {
	if d.bytes() >= maxReportBytes {
		d.finish()
	}
}

func (d *drafts) finish() {
	if bytes := d.bytes(); bytes > 0 {
		d.endReplies()
		ids := slices.Clone(d.ids)
		d.finished = append(d.finished, &report{sections: d.open.Take(), ids: ids, testimony: d.testimony, short: len(ids) > 0, bytes: bytes})
		d.ids, d.testimony = d.ids[:0], nil
	}
}

// commands goes through all that the report has, each whole. A reply that was drafted in the short form comes with its name.
func (r *report) commands() iter.Seq2[*wire.Command, batch.CallName] {
	return func(yield func(*wire.Command, batch.CallName) bool) {
		ids := r.ids
		for i, section := range r.sections {
			if section.Kind != wire.Section_REPLIES {
				for _, command := range wire.CommandsOf(r.sections[i : i+1]) {
					if !yield(command, batch.CallName{}) {
						return
					}
				}
				continue
			}
			replies := batch.ReadReplies(section.Items)
			for short, status := replies.Next(); status == batch.Sound; short, status = replies.Next() {
				var id []byte
				id, ids = batch.CutItem(ids)
				whole := &wire.Reply{Call: string(id), Body: short.Body, Instance: short.Call.Instance}
				if !yield(&wire.Command{Kind: &wire.Command_Reply{Reply: whole}}, short.Call) {
					return
				}
			}
		}
	}
}
