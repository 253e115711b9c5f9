package balance

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"larchfield.example/unidose/internal/core/engine/homes"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/node/health"
	"larchfield.example/unidose/internal/ops/mover"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/once/onceclient"
)

// readTimeout is how long a cell has to say how it is. One that takes longer is left out.
const readTimeout = 2 * time.Second

// A Reading is what one cell said of itself.
type Reading struct {
	Tenancies *wire.Tenancies
	// Traffic has that of each replica which answered.
	Traffic []health.Traffic
}

// Read asks every cell. Its error names those that are left out, since they don't serve.
func Read(ctx context.Context, cells mover.Remote) ([]Reading, error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	readings, errs := make([]Reading, len(cells.Deployment.Cells)), make([]error, len(cells.Deployment.Cells))
	var asking sync.WaitGroup
	for i := range readings {
		asking.Go(func() { readings[i], errs[i] = readCell(ctx, cells, &cells.Deployment.Cells[i]) })
	}
	asking.Wait()
	return slices.DeleteFunc(readings, func(r Reading) bool { return r.Tenancies == nil }), errors.Join(errs...)
}

// ReadAll is Read for one who needs every cell, and waits for them.
func ReadAll(ctx context.Context, cells mover.Remote) ([]Reading, error) {
	for began := time.Now(); ; {
		readings, err := Read(ctx, cells)
		if err == nil || time.Since(began) > cells.Patience || cells.Pause(ctx, time.Second) != nil {
			return readings, err
		}
	}
}

func readCell(ctx context.Context, cells mover.Remote, cell *config.Cell) (Reading, error) {
	traffic := make([]health.Traffic, len(cell.Machines()))
	var asking sync.WaitGroup
	for i, replica := range cell.Machines() {
		// A spare, or a replica that is silent here, has had no clients either.
		asking.Go(func() { _ = cells.Client.DoAt(ctx, replica.URL(), http.MethodGet, "/v1/traffic", nil, &traffic[i]) })
	}
	tenancies, err := cells.Tenancies(ctx, cell.Name)
	asking.Wait()
	traffic = slices.DeleteFunc(traffic, func(t health.Traffic) bool { return t.Seconds == 0 })
	switch {
	case err != nil:
		return Reading{}, err
	case tenancies.Halted:
		return Reading{}, fmt.Errorf("cell %s is halted", cell.Name)
	case len(traffic) <= config.CellSize/2:
		return Reading{}, fmt.Errorf("cell %s: only %d replicas have told their load", cell.Name, len(traffic))
	}
	return Reading{tenancies, traffic}, nil
}

// A picture is the readings put together.
type picture struct {
	// cells leaves out those that are being retired, and those whose disks are full, which would look idle.
	cells map[string]*wire.Tenancies
	// owned has the tenancy of each tenant that has been in a move, as its owner told it.
	owned map[string]*wire.Tenancy
	// seenIn is the cell that took or refused a tenant's tasks.
	seenIn   map[string]string
	load     map[string]int
	refusing map[string]bool
	seconds  int
}

func pictureOf(readings []Reading) *picture {
	p := &picture{cells: map[string]*wire.Tenancies{}, owned: map[string]*wire.Tenancy{}, seenIn: map[string]string{}, load: map[string]int{}, refusing: map[string]bool{}}
	for _, r := range readings {
		cell := r.Tenancies.Cell
		if !homes.IsRetiring(cell, r.Tenancies.List) && !r.Tenancies.DisksFull {
			p.cells[cell] = r.Tenancies
		}
		for _, tenant := range r.Tenancies.List {
			if tenant.Home.Cell == cell {
				p.owned[tenant.Home.Tenant] = tenant
			} else if p.owned[tenant.Home.Tenant] == nil {
				p.owned[tenant.Home.Tenant] = &wire.Tenancy{Home: tenant.Home}
			}
		}
	}
	for _, r := range readings {
		for _, traffic := range r.Traffic {
			p.count(r.Tenancies.Cell, traffic)
		}
	}
	return p
}

// count gives a tenant all of its load, in whichever cells that was.
func (p *picture) count(cell string, traffic health.Traffic) {
	p.seconds = traffic.Seconds
	for tenant, count := range traffic.Taken {
		p.seenIn[tenant], p.load[tenant] = cell, p.load[tenant]+count
	}
	for _, refused := range traffic.Refused {
		if p.seenIn[refused.Tenant] = cell; onceclient.Refused(refused).IsForRoom() && p.homeOf(refused.Tenant).Cell == cell {
			p.refusing[cell] = true
		}
	}
}

func (p *picture) homeOf(tenant string) *wire.Home {
	if known := p.owned[tenant]; known != nil {
		return known.Home
	}
	return &wire.Home{Tenant: tenant, Cell: p.seenIn[tenant]}
}

// unfinished returns a balancer's moves that are under way to a cell which serves.
func (p *picture) unfinished() (moves []Move) {
	for _, name := range slices.Sorted(maps.Keys(p.owned)) {
		if move := p.owned[name].Move; move.GetPlanUs() != 0 && p.cells[move.From] != nil && p.cells[move.To] != nil {
			moves = append(moves, Move{name, move.From, move.To})
		}
	}
	return moves
}

// measured puts a tenant that is on its way in the cell that it is going to.
func (p *picture) measured(stays func(tenant string) bool) (cells []Cell) {
	tenants := map[string][]Tenant{}
	for name, load := range p.load {
		home, move := p.homeOf(name), p.owned[name].GetMove()
		tenant := Tenant{Name: name, Load: load, Balanced: home.PlanUs != 0, Stays: stays(name)}
		tenant.Since = time.UnixMilli(p.cells[home.Cell].GetNowMs()).Sub(time.UnixMicro(home.PlanUs))
		for _, left := range home.Departures {
			tenant.Left = append(tenant.Left, left.Cell)
		}
		cell := home.Cell
		if p.cells[move.GetTo()] != nil {
			cell, tenant.Stays = move.To, true
		} else if move != nil && move.PlanUs == 0 {
			tenant.Stays = true // It is for that person to finish or undo.
		}
		tenants[cell] = append(tenants[cell], tenant)
	}
	for _, name := range slices.Sorted(maps.Keys(p.cells)) {
		cells = append(cells, Cell{Name: name, Refusing: p.refusing[name], Tenants: tenants[name]})
	}
	return cells
}
