package enginebench

import (
	"fmt"
	"strings"

	"github.com/cespare/xxhash/v2"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/record"
)

// take reads what host.report wrote of one entry.
func (w *world) take(f frame, asked questions) error {
	w.tally.entries++
	w.tally.inFlight += int(f.cutNumber())
	if err := w.takeReceipts(&f, asked.requests); err != nil {
		return err
	}
	votes := cutVotes(&f)
	for _, system := range w.outside.all {
		if err := w.outside.forward(system, votes[system.name], w.past.NowMS, w.live); err != nil {
			return err
		}
	}
	d := docket{atMS: asked.atMS}
	for _, q := range asked.reads {
		if err := w.takeFinding(&f, q, &d); err != nil {
			return err
		}
	}
	for len(f) > 0 {
		ended, err := w.takeEnd(f.cutBytes())
		if err != nil {
			return err
		}
		d.ended = append(d.ended, ended)
	}
	w.judge.dockets <- d
	return nil
}

func (w *world) takeReceipts(f *frame, requests []question) error {
	if receipts := int(f.cutNumber()); receipts != len(requests) {
		return fmt.Errorf("%d requests got %d receipts", len(requests), receipts)
	}
	for _, q := range requests {
		refusal, why, created, found := engine.Refusal(f.cutNumber()), f.cutBytes(), f.cutFlag(), f.cutBytes()
		switch {
		case refusal != engine.Accepted:
			return fmt.Errorf("%s/%s got refusal %d %s", q.tenant, q.id, refusal, why)
		case created != q.isNew:
			return fmt.Errorf("%s/%s: new is %t, but created is %t", q.tenant, q.id, q.isNew, created)
		case q.shown != 0:
			if err := w.checkRecord(q, found); err != nil {
				return err
			}
		}
	}
	return nil
}

func (w *world) takeFinding(f *frame, q question, d *docket) error {
	ready, position, found := f.cutFlag(), f.cutNumber(), f.cutBytes()
	if q.id != "" {
		return w.checkRecord(q, found)
	}
	if q.position = position; !ready {
		w.waiting = append(w.waiting, q)
		return nil
	}
	answer := historyRead{read: q.read, sinceMS: d.atMS - d.atMS%tickMS - w.settings.WindowMs}
	for len(found) > 0 {
		entry, rest, err := engine.CutEntry(found)
		if err != nil {
			return err
		}
		answer.entries, found = append(answer.entries, entry), rest
	}
	w.tally.histories++
	w.tally.historyEntries += len(answer.entries)
	d.reads = append(d.reads, answer)
	return nil
}

func (w *world) checkRecord(q question, encoded []byte) error {
	found, err := record.Decode(w.subject.Workload.App, encoded)
	if err != nil || found.Tenant != q.tenant || found.Id != q.id {
		return fmt.Errorf("the record of %s/%s was not found (%v)", q.tenant, q.id, err)
	}
	if q.shown == 0 {
		return nil
	}
	w.tally.old++
	shown, err := found.MarshalJSON()
	if err == nil && xxhash.Sum64(shown) != q.shown {
		err = fmt.Errorf("a record has changed since it ended, to %s", shown)
	}
	return err
}

func (w *world) takeEnd(encoded []byte) (*task, error) {
	ended, err := record.Decode(w.subject.Workload.App, encoded)
	if err != nil {
		return nil, err
	}
	its := name{ended.Tenant, ended.Id}
	t := w.live[its]
	if t == nil || ended.EndedMs == 0 {
		return nil, fmt.Errorf("%s/%s was parked, or ended twice", ended.Tenant, ended.Id)
	}
	delete(w.live, its)
	t.record = ended
	w.past.Position = max(w.past.Position, ended.Position)
	if w.tally.outcomes == nil {
		w.tally.outcomes = map[engine.Outcome]int{}
	}
	w.tally.ended++
	w.tally.outcomes[engine.Outcome{Result: strings.Clone(ended.Result), Reason: strings.Clone(ended.Reason)}]++
	if w.random.Float64() < w.OldShare {
		err = w.planVisit(t)
	}
	return t, err
}

// planVisit has a client come back for the record, some time before it may expire.
func (w *world) planVisit(t *task) error {
	shown, err := t.record.MarshalJSON()
	v := visit{Tenant: t.request.Tenant, ID: t.request.ID, Shown: xxhash.Sum64(shown)}
	keptMS := int64(float64(w.Stored)/w.rate(w.subject)*1000) - checkpointMS
	atMS := w.past.NowMS + entryMS*(1+w.random.Int64N(keptMS/entryMS))
	w.past.Visits[atMS] = append(w.past.Visits[atMS], v)
	return err
}
