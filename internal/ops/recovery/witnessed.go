package recovery

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"larchfield.example/unidose/internal/core/outside"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/once/onceclient"
)

// A log that was copied too early, or not at all, agrees with a cell that has forgotten the same calls.
// Shims that outlived the cell know better, and what they saw is proof. Where none did, see marks.go.

// checkSightings looks for the calls that the system's shims saw performed.
func (s *search) checkSightings(system string, found surveyedLog) {
	labels := map[uint64]string{}
	for _, in := range s.Instances() {
		if in.System == system {
			labels[wire.InstanceID(in.Name)] = in.Label()
		}
	}
	for _, witness := range s.cell.Witnesses {
		for _, seen := range witness.Sightings {
			s.checkSighting(system, labels[seen.Instance], witness.Shim, seen, found)
		}
	}
	// A tenant whose move was forgotten comes back here with its calls from the other cell.
	for _, said := range s.toldOthers {
		for _, seen := range said.Sightings {
			if label := labels[seen.Instance]; slices.Contains(s.Shims[label], said.Shim) {
				s.checkSighting(system, label, said.Shim, seen, found)
			}
		}
	}
}

// checkSighting is given no label for an instance that the configuration lacks.
func (s *search) checkSighting(system, label, shim string, seen onceclient.Sighting, found surveyedLog) {
	if seen.Call == 0 || s.unread[label] || !s.isCovered(&outside.Action{AtUS: seen.AtUS}) {
		return
	}
	if _, logged := found.Log.Find(seen.Call); !logged {
		s.suspectOnce(cmp.Or(label, system+"/unknown")+":witnessed", "%s saw a call performed at %s by %s, and no log has it",
			shim, time.UnixMicro(seen.AtUS).UTC().Format(time.RFC3339), cmp.Or(label, "an instance that the configuration lacks"))
	}
}

// unwitnessed leaves out the instances whose shims all watched the lost time, and know the last call that was performed.
func (s *search) unwitnessed(instances []*wire.Instance) (left []*wire.Instance) {
	watched := map[string]bool{}
	for _, witness := range s.cell.Witnesses {
		watched[witness.Shim] = witness.Throughout
	}
	for _, in := range instances {
		shims := s.Shims[in.Label()]
		unwatched := len(shims) == 0 || slices.ContainsFunc(shims, func(shim string) bool { return !watched[shim] })
		if unwatched || s.wasCalledInVain(in) {
			left = append(left, in)
		}
	}
	return left
}

// wasCalledInVain reports whether a shim has called the instance, and never seen it perform a call.
func (s *search) wasCalledInVain(in *wire.Instance) bool {
	id := wire.InstanceID(in.Name)
	for _, witness := range s.cell.Witnesses {
		for _, seen := range witness.Sightings {
			if seen.Instance == id && seen.Call == 0 {
				return true
			}
		}
	}
	return false
}

// witnessesOfOthers is for the other cells of the region, but for those that could not be asked.
func (r Replay) witnessesOfOthers(ctx context.Context, unasked []string) (all []onceclient.ShimWitness, err error) {
	if empty, err := r.hasNoTenant(ctx); empty || err != nil {
		return nil, err
	}
	skipped := slices.Concat(unasked, r.Strangers, []string{r.Cell})
	for _, cell := range r.Cells.Names() {
		if slices.Contains(skipped, cell) {
			continue
		}
		// In this order, a fence that is lifted meanwhile is not missed.
		standing, err := r.witnessesOfFence(ctx, cell)
		if err != nil {
			return nil, fmt.Errorf("cell %s may be fenced too, and its witnesses may know that a log is not whole: %w", cell, err)
		}
		acts, err := r.Cells.Acts(ctx, cell)
		if err != nil {
			return nil, fmt.Errorf("cell %s may have been fenced too, and its witnesses may know that a log is not whole: %w", cell, err)
		}
		all = slices.Concat(all, standing, witnessesOfLifted(acts))
	}
	return all, nil
}

// hasNoTenant is true of a cell that will replay nobody's calls.
func (r Replay) hasNoTenant(ctx context.Context) (bool, error) {
	if !r.Added {
		return false, nil
	}
	known, err := r.Cells.Tenancies(ctx, r.Cell)
	return !slices.ContainsFunc(known.GetList(), r.isOwn), err
}

// isOwn is also true of a tenant that the cell awaits. The cell passes over its lines, unless it has just come.
func (r Replay) isOwn(tenant *wire.Tenancy) bool {
	return tenant.Home.Cell == r.Cell || tenant.Awaited != nil || tenant.Move.GetTo() == r.Cell
}

func (r Replay) witnessesOfFence(ctx context.Context, cell string) (witnesses []onceclient.ShimWitness, err error) {
	if found, err := r.Cells.Tenancies(ctx, cell); err != nil || !found.Fenced {
		return nil, err
	}
	for _, system := range r.App.Systems() {
		page, err := r.Cells.Attempts(ctx, cell, system, 0, "")
		if err != nil {
			return nil, err
		}
		witnesses = append(witnesses, page.Witnesses...)
	}
	return witnesses, nil
}

// witnessesOfLifted goes by the record of each act that lifted a fence, which has its testimonies.
func witnessesOfLifted(acts []*wire.Act) (witnesses []onceclient.ShimWitness) {
	for _, act := range acts {
		for _, said := range act.GetUnfence().GetTestimonies() {
			witness := onceclient.ShimWitness{Shim: said.Witness}
			for _, seen := range said.Sightings {
				witness.Sightings = append(witness.Sightings, onceclient.Sighting{Call: seen.Call, Instance: seen.Instance, AtUS: seen.AtMs * 1000})
			}
			witnesses = append(witnesses, witness)
		}
	}
	return witnesses
}

// A knownCall is one whose time the cell or a shim knows, so its line shows how slow its log's clock is.
type knownCall struct {
	hash uint64
	atUS int64
	// slackUS is the lag that shows nothing.
	slackUS int64
}

// maxReplyLag is how long after its action a shim may well see a reply.
const maxReplyLag = time.Minute

// latestKnownAt returns the zero value if nobody knows of a call to the instance.
func (s *search) latestKnownAt(in *wire.Instance) (latest knownCall) {
	if newest := s.cell.NewestAt[in.Name]; newest.Call != "" {
		return knownCall{hash: xxhash.Sum64String(newest.Call), atUS: newest.SentUS}
	}
	for _, witness := range s.cell.Witnesses {
		for _, seen := range witness.Sightings {
			if seen.Instance == wire.InstanceID(in.Name) && seen.AtUS > latest.atUS {
				latest = knownCall{seen.Call, seen.AtUS, maxReplyLag.Microseconds()}
			}
		}
	}
	return latest
}

func (k knownCall) lagOf(line *outside.Action) (us int64) {
	if us = k.atUS - line.AtUS; us <= k.slackUS {
		return 0
	}
	return us
}
