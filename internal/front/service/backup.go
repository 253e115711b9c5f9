package service

import (
	"context"
	"io"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/engine/lineage"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/node/dump"
	"larchfield.example/unidose/internal/setup/access"
	"larchfield.example/unidose/internal/sys/sleep"
)

// A Dumper is a replica that has a disk.
type Dumper interface {
	Dump(ctx context.Context, use func(dump.Head, dump.Cutter) error) error
}

// comparingTime is how long the peers get to contradict the checkpoint of a dump.
const comparingTime = 300 * time.Millisecond

// Backup streams what the request lacks of the cell, with all that was acknowledged before it came.
// A cell that is halted gives nothing, since it may have forgotten what an earlier backup has.
func (s Service) Backup(ctx context.Context, grant access.Grant, from Dumper, request dump.Request, to io.Writer) error {
	if !grant.Operates() {
		return ErrForbidden
	}
	history, err := s.historyIfServing(ctx, grant)
	if err != nil {
		return err
	}
	return from.Dump(ctx, func(head dump.Head, cut dump.Cutter) error {
		for _, point := range request.Points {
			head.Includes = append(head.Includes, point.Index <= history.Index && !history.Contradicts(point.Stretch, point.Index, point.Hash))
		}
		if err := s.noteBackup(ctx, grant, request.Lacking(head, dump.Records)); err != nil {
			return err
		}
		stream, err := dump.NewWriter(to, head)
		if err != nil {
			return err
		}
		if err := cut(head, request, stream.Send); err != nil {
			return err
		}
		sleep.For(ctx, comparingTime)
		if _, err := s.historyIfServing(ctx, grant); err != nil {
			return err
		}
		return stream.End()
	})
}

func (s Service) historyIfServing(ctx context.Context, grant access.Grant) (lineage.Ancestry, error) {
	var history lineage.Ancestry
	if err := s.refusal(s.Replica.Do(ctx, &replica.Request{Tenant: operating + grant.Name, By: grant.Name, Read: func(e *engine.Engine, _ uint64) bool {
		history = e.Ancestry()
		return true
	}}, DefaultWait)); err != nil {
		return lineage.Ancestry{}, err
	}
	return history, nil
}

// noteBackup puts one read in the trail, which covers all those runs of records.
func (s Service) noteBackup(ctx context.Context, grant access.Grant, runs []dump.Slots) error {
	event := eventOf(grant, "backup", "", "", "")
	if len(runs) > 0 {
		event.Slots = &wire.Slots{After: runs[0].After, Through: runs[len(runs)-1].Through, Copies: true}
	}
	return s.noteRead(ctx, event)
}
