package api

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"larchfield.example/unidose/internal/core/record"
	"larchfield.example/unidose/internal/front/httpdoor"
	"larchfield.example/unidose/internal/setup/access"
)

func (a *api) export(w http.ResponseWriter, r *http.Request, grant access.Grant) error {
	waiting, stop := a.untilLeaving(r.Context(), httpdoor.PreferredWaitOr(r, 0))
	defer stop()
	export, err := a.service.Export(r.Context(), waiting, grant, slotAfter(r), wantsCopies(r))
	if err != nil {
		return err
	}
	body := fmt.Appendf(make([]byte, 0, (len(export.Records)+1)*record.UsualBytes), `{"cell":%q,"%ss":[`, export.Cell, a.words.Task)
	var decoder record.Decoder
	for i, encoded := range export.Records {
		task, err := decoder.Decode(a.service.App, encoded)
		if err != nil {
			return err
		}
		if body, err = task.AppendJSON(body); err != nil {
			return err
		}
		body = append(strconv.AppendUint(append(body[:len(body)-1], `,"slot":`...), export.Slots[i], 10), '}', ',')
	}
	body = fmt.Appendf(bytes.TrimSuffix(body, []byte(",")), `],"through":%d,"last":%d,"expired":%d}`, export.Through, export.Last, export.Expired)
	httpdoor.Write(w, http.StatusOK, "application/json", body)
	return nil
}

// untilLeaving ends after the wait, or once the replica has been told to stop.
func (a *api) untilLeaving(ctx context.Context, wait time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithTimeout(ctx, wait)
	go func() {
		select {
		case <-a.node.Leaving():
			cancel()
		case <-ctx.Done():
		}
	}()
	return ctx, cancel
}
