package operator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/sys/sleep"
	"larchfield.example/unidose/once/onceclient"
)

// Instances returns those that a cell calls, retired ones too.
func Instances(ctx context.Context, replicas *onceclient.Client, cell *config.Cell) (*wire.Instances, error) {
	instances := &wire.Instances{}
	return instances, readFromCell(ctx, replicas, cell, "/v1/instances", instances)
}

// Instance is one instance as a cell has it or, if it is new, as the file does.
type Instance struct {
	Cell  string `json:"cell"`
	Label string `json:"instance"`
	// InFile is "same", "changed", "removed" or "new".
	InFile  string   `json:"in_file"`
	Tenants []string `json:"serves,omitempty"`
	Rest    bool     `json:"serves_the_rest"`
	Shims   []string `json:"shims,omitempty"`
}

// ErrOtherInstances means that a cell and the file differ.
var ErrOtherInstances = errors.New("it does not go by the file's instances")

// CompareInstances lists the cell's instances, and then those that only the file has.
func CompareInstances(ctx context.Context, replicas *onceclient.Client, cell *config.Cell, wanted *wire.Instances) (list []Instance, err error) {
	found, err := Instances(ctx, replicas, cell)
	if err != nil {
		return nil, err
	}
	add := func(instance *wire.Instance, inFile string) {
		if list = append(list, Instance{cell.Name, instance.Label(), inFile, instance.Tenants, instance.Rest, instance.Shims}); inFile != "same" {
			err = fmt.Errorf("cell %s: %w", cell.Name, ErrOtherInstances)
		}
	}
	wanted = &wire.Instances{List: OfSameSystems(wanted.List, found)}
	unmatched := map[string]*wire.Instance{}
	for _, instance := range wanted.List {
		unmatched[instance.Label()] = instance
	}
	for _, instance := range found.List {
		switch written := unmatched[instance.Label()]; {
		case written == nil:
			add(instance, "removed")
		case written.EqualVT(instance):
			add(instance, "same")
		default:
			add(instance, "changed")
		}
		delete(unmatched, instance.Label())
	}
	for _, instance := range wanted.List {
		if unmatched[instance.Label()] != nil {
			add(instance, "new")
		}
	}
	return list, err
}

// OfSameSystems leaves out the instances of any system that the cell has none of. Only a later version
// calls that, and its raise brings them.
func OfSameSystems(wanted []*wire.Instance, cells *wire.Instances) []*wire.Instance {
	called := map[string]bool{}
	for _, in := range cells.GetList() {
		called[in.System] = true
	}
	return slices.DeleteFunc(slices.Clone(wanted), func(in *wire.Instance) bool { return !called[in.System] })
}

const (
	// A busy tenant's new calls wait for as long as the act is tried again, so that must be a small part of their deadline.
	assignPatience = 5 * time.Second
	assignGap      = 150 * time.Millisecond
)

// Assign gives a cell those instances, and waits for the calls that are in the way.
func Assign(ctx context.Context, replicas *onceclient.Client, cell *config.Cell, instances *wire.Instances, why string) error {
	found, err := Instances(ctx, replicas, cell)
	if err != nil {
		return err
	}
	instances = &wire.Instances{List: OfSameSystems(instances.List, found)}
	for began := time.Now(); ; {
		err := Act(ctx, replicas, cell, &wire.Act{Why: why, Kind: &wire.Act_Assign{Assign: instances}})
		if err == nil || !strings.Contains(err.Error(), engine.AssignAgain) {
			return err
		}
		if time.Since(began) > assignPatience || !sleep.For(ctx, assignGap) {
			return err
		}
	}
}
