package api

import (
	"encoding/json"
	"log/slog"
	"net/http"
	"slices"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/front/service"
	"larchfield.example/unidose/internal/node/dump"
	"larchfield.example/unidose/internal/setup/access"
)

const (
	// maxBackups bounds the memory of those that are under way.
	maxBackups = 4
	// maxBackupRequestBytes has room for the sums of a table of 40 GB.
	maxBackupRequestBytes = 16 << 20
	// A client must take backupSliceBytes within backupPatience. Otherwise it would keep expired files on the disk.
	backupSliceBytes = 256 << 10
	backupPatience   = 2 * time.Minute
)

func (a *api) postBackup(w http.ResponseWriter, r *http.Request, grant access.Grant) error {
	if !grant.Operates() {
		return service.ErrForbidden
	}
	defer a.backups.Add(-1)
	if a.backups.Add(1) > maxBackups {
		return service.OverloadedError(engine.CauseQueue)
	}
	body, err := readJSON(w, r, maxBackupRequestBytes)
	if err != nil {
		return err
	}
	var request dump.Request
	if json.Unmarshal(body, &request) != nil {
		return &problem{Status: http.StatusBadRequest, Detail: "the body must say what the backup has already"}
	}
	const never = 1<<63 - 1
	ctx, stop := a.untilLeaving(r.Context(), never)
	defer stop()
	answer := &backupAnswer{to: w}
	err = a.service.Backup(ctx, grant, a.node, request, answer)
	if !answer.begun && ctx.Err() != nil {
		return service.ErrUnavailable // The client has gone, or the replica is stopping.
	}
	if err == nil || !answer.begun {
		return err
	}
	slog.Warn("broke off a backup", "by", grant.Name, "error", err) // The client sees that the stream has no end.
	return nil
}

type backupAnswer struct {
	to    http.ResponseWriter
	begun bool
}

func (b *backupAnswer) Write(p []byte) (written int, err error) {
	if !b.begun {
		b.begun = true
		b.to.Header().Set("Content-Type", "application/octet-stream")
		b.to.Header().Set("Cache-Control", "no-store")
	}
	control := http.NewResponseController(b.to)
	defer control.SetWriteDeadline(time.Time{})
	for slice := range slices.Chunk(p, backupSliceBytes) {
		_ = control.SetWriteDeadline(time.Now().Add(backupPatience)) // It fails only if the write will.
		if _, err := b.to.Write(slice); err != nil {
			return written, err
		}
		written += len(slice)
	}
	return written, nil
}
