package cli

import (
	"context"
	"fmt"
	"io"
	"sync"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/ops/operator"
	"larchfield.example/unidose/once/onceclient"
)

// voidReporter names each call that is voided through it and is not sure to be sent again,
// since somebody may have to place its task anew.
type voidReporter struct {
	operator.Service
	out    io.Writer
	ifVoid func(onceclient.Doubt) string

	mutex  sync.Mutex
	listed map[string]onceclient.Doubt
}

func (p *Program) reportingVoids(service operator.Service, out io.Writer) operator.Service {
	return &voidReporter{Service: service, out: out, ifVoid: p.ifVoid, listed: map[string]onceclient.Doubt{}}
}

func (v *voidReporter) Doubts(ctx context.Context, system string) ([]onceclient.Doubt, error) {
	doubts, err := v.Service.Doubts(ctx, system)
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for _, doubt := range doubts {
		if doubt.IfVoid == engine.TaskFails || !doubt.ResendUntil.IsZero() {
			v.listed[doubt.Call] = doubt
		}
	}
	return doubts, err
}

func (v *voidReporter) Resolve(ctx context.Context, tenant, id string, resolution onceclient.Resolution) error {
	err := v.Service.Resolve(ctx, tenant, id, resolution)
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if doubt, listed := v.listed[resolution.Call]; listed && resolution.Void && err == nil {
		fmt.Fprintf(v.out, "%s was never performed, and %s\n", doubt.Call, v.ifVoid(doubt))
	}
	return err
}
