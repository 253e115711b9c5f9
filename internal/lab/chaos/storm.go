package chaos

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/sys/sleep"
)

// maxImpaired is how many of a cell's disks may be lost at a time, or in a
// minority run how many of its replicas may be faulty in any way.
const maxImpaired = 2

// A storm draws faults, and keeps them within what the contract allows.
type storm struct {
	*Rig
	nodes        []*node
	drawn        uint64
	stopWatching context.CancelFunc
	watchers     sync.WaitGroup

	state  sync.Mutex // guards active, and each node's state
	active int
}

type node struct {
	config.Node
	// claimed says that a fault has the node's process to itself.
	claimed bool
	// impaired lasts until the replica is seen trusted and serving after releasedAt.
	impaired   bool
	releasedAt time.Time
	leading    bool
	// onOtherBuild changes as soon as a fault claims the replica to move it.
	onOtherBuild bool
}

func newStorm(ctx context.Context, r *Rig) *storm {
	s := &storm{Rig: r}
	ctx, s.stopWatching = context.WithCancel(ctx)
	for _, member := range r.Cluster.Nodes() {
		n := &node{Node: member}
		s.nodes = append(s.nodes, n)
		if n.Role == config.RoleReplica {
			s.watchers.Go(func() { s.watch(ctx, n) })
		}
	}
	return s
}

func (s *storm) close() {
	s.stopWatching()
	s.watchers.Wait()
}

func (s *storm) watch(ctx context.Context, n *node) {
	for sleep.For(ctx, pollGap) {
		var status struct {
			Role             string
			Trusted, Serving bool
		}
		askedAt := time.Now()
		_ = s.Client.DoAt(ctx, n.URL, http.MethodGet, "/v1/status", nil, &status) // silence is the zero status
		s.state.Lock()
		n.leading = status.Role == "leader"
		if status.Trusted && status.Serving && !n.claimed && askedAt.After(n.releasedAt) {
			n.impaired = false
		}
		s.state.Unlock()
	}
}

// rage inflicts that many faults, then ends at once all that are left, and
// returns when every node has been started and every route restored.
func (s *storm) rage(ctx context.Context, faults int) error {
	raging, heal := context.WithCancel(ctx)
	var strikes sync.WaitGroup
	for range faults {
		s.drawn++
		random := rand.New(rand.NewPCG(s.Seed, s.drawn))
		gap := time.Duration(2 * random.Float64() * float64(s.Gap))
		strike, err := s.draw(ctx, random)
		if err != nil {
			s.abort(err)
			break
		}
		strike.ctx, strike.raging = ctx, raging
		s.Logf("fault %d: %v", s.drawn, strike)
		strikes.Go(func() {
			if err := strike.kind.inflict(strike); err != nil {
				s.abort(fmt.Errorf("%v: %w", strike, err))
			}
			s.release(strike)
		})
		if !sleep.For(ctx, gap) {
			break
		}
	}
	heal()
	strikes.Wait()
	s.Logf("all is healed")
	return context.Cause(ctx)
}

// draw finds a fault that may be inflicted now, and claims its targets.
func (s *storm) draw(ctx context.Context, random *rand.Rand) (found *strike, err error) {
	lasts := drawDuration(random)
	var urn []*kind
	for i := range kinds {
		if k := &kinds[i]; k.suits(s.Options) {
			urn = append(urn, slices.Repeat([]*kind{k}, k.weight)...)
		}
	}
	err = Eventually(ctx, RecoveryLimit, func(context.Context) error {
		s.state.Lock()
		defer s.state.Unlock()
		kind := oneOf(random, urn...)
		found = &strike{Rig: s.Rig, kind: kind, nodes: s.nodes, random: random, lasts: lasts}
		found.targets = kind.aim(found)
		return s.claim(found)
	})
	if err != nil {
		return nil, fmt.Errorf("no fault could be inflicted %w", err)
	}
	return found, nil
}

// drawDuration falls on both sides of every timeout that notices a fault.
func drawDuration(random *rand.Rand) time.Duration {
	limitMS := oneOf(random, 500, 1500, 1500, 1500, 3000, 3000, 3000, 8000)
	return time.Duration(100+random.IntN(limitMS)) * time.Millisecond
}

func (s *storm) claim(strike *strike) error {
	exclusive, impairs := strike.exclusive(), s.Minority || strike.kind.losesDisk
	impaired := map[string]int{}
	for _, n := range s.nodes {
		target := slices.Contains(strike.targets, n)
		if target && exclusive && n.claimed {
			return fmt.Errorf("%s is in the middle of another fault", n.Name)
		}
		if n.impaired || target && impairs {
			if impaired[n.Cell]++; impaired[n.Cell] > maxImpaired {
				return fmt.Errorf("cell %s has replicas that are not trusted and serving again", n.Cell)
			}
		}
	}
	for _, n := range strike.targets {
		n.claimed, n.impaired = n.claimed || exclusive, n.impaired || impairs
		if strike.kind.changesBuild {
			n.onOtherBuild = !n.onOtherBuild
		}
	}
	s.active++
	s.report.Faults[strike.name()]++
	s.report.MostAtOnce = max(s.report.MostAtOnce, s.active)
	return nil
}

func (s *storm) release(strike *strike) {
	s.state.Lock()
	defer s.state.Unlock()
	s.active--
	if strike.exclusive() {
		for _, n := range strike.targets {
			n.claimed, n.releasedAt = false, time.Now()
		}
	}
}

func oneOf[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }
