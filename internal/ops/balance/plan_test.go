package balance

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func anywhere(_, _, _ string) bool { return true }

func cellOf(name string, refusing bool, loads ...int) Cell {
	cell := Cell{Name: name, Refusing: refusing}
	for i, load := range loads {
		cell.Tenants = append(cell.Tenants, Tenant{Name: fmt.Sprint(name, i), Load: load})
	}
	return cell
}

func TestPlans(t *testing.T) {
	for name, test := range map[string]struct {
		cells []Cell
		want  string
	}{
		"the hot one goes to the idle cell":        {[]Cell{cellOf("a", true, 1500, 300, 300, 300), cellOf("b", false)}, "[{a0 a b}]"},
		"its neighbours go if the other is busy":   {[]Cell{cellOf("a", true, 1500, 300, 300), cellOf("b", false, 400, 400)}, "[{a1 a b} {a2 a b}]"},
		"one that is alone stays":                  {[]Cell{cellOf("a", true, 1500), cellOf("b", false)}, "[]"},
		"a cell that refuses is given nothing":     {[]Cell{cellOf("a", true, 1500, 1500), cellOf("b", true, 100)}, "[]"},
		"two busy ones part before any 429":        {[]Cell{cellOf("a", false, 500, 500), cellOf("b", false)}, "[{a0 a b}]"},
		"a small gain is not worth a move":         {[]Cell{cellOf("a", false, 5000, 100, 100), cellOf("b", false, 100)}, "[]"},
		"a difference that may be chance is left":  {[]Cell{cellOf("a", false, 3, 2, 2), cellOf("b", false, 1)}, "[]"},
		"the emptiest of several cells is the one": {[]Cell{cellOf("a", true, 900, 900), cellOf("b", false, 500), cellOf("c", false, 100)}, "[{a0 a c}]"},
	} {
		if got := fmt.Sprint(Plan(test.cells, anywhere)); got != test.want {
			t.Errorf("%s: got %s", name, got)
		}
	}
}

// A world has cells that refuse by the engine's rule of shares, and tenants whose counts vary by chance.
type world struct {
	random   *rand.Rand
	cells    []string
	capacity int
	tenants  []*resident
	now      time.Duration
}

type resident struct {
	Tenant
	cell    string
	movedAt time.Duration
}

func newWorld(seed uint64) *world {
	w := &world{random: rand.New(rand.NewPCG(seed, 0)), capacity: 5000}
	w.cells = []string{"a", "b", "c", "d"}[:2+w.random.IntN(3)]
	filled := 1 + w.random.IntN(len(w.cells))
	for i := range 2 + w.random.IntN(60) {
		load := int(2400 * w.random.Float64() / math.Pow(float64(1+i), 0.8))
		w.tenants = append(w.tenants, &resident{Tenant: Tenant{Name: fmt.Sprint("h", i), Load: load}, cell: w.cells[w.random.IntN(filled)]})
	}
	return w
}

func (w *world) fullness(cell string) int {
	total, most := 0, 0
	for _, tenant := range w.tenants {
		if tenant.cell == cell {
			total, most = total+tenant.Load, max(most, tenant.Load)
		}
	}
	return total + most
}

func (w *world) measure(noise float64) (cells []Cell) {
	for _, name := range w.cells {
		cell := Cell{Name: name, Refusing: w.fullness(name) > w.capacity}
		for _, tenant := range w.tenants {
			if seen := tenant.Tenant; tenant.cell == name {
				seen.Load, seen.Since = max(0, seen.Load+int(noise*w.random.NormFloat64()*math.Sqrt(float64(seen.Load)))), w.now-tenant.movedAt
				cell.Tenants = append(cell.Tenants, seen)
			}
		}
		cells = append(cells, cell)
	}
	return cells
}

func (w *world) named(name string) *resident {
	return w.tenants[slices.IndexFunc(w.tenants, func(tenant *resident) bool { return tenant.Name == name })]
}

func (w *world) make(move Move) {
	tenant := w.named(move.Tenant)
	tenant.cell, tenant.movedAt, tenant.Balanced, tenant.Left = move.To, w.now, true, append(tenant.Left, move.From)
}

func TestEachMoveLeavesBothCellsLessFullThanItsSourceWas(t *testing.T) {
	made := 0
	for seed := range uint64(500) {
		w := newWorld(seed)
		w.tenants[0].Stays = seed%3 == 0
		reaches := func(tenant, _, to string) bool { return tenant != "h1" || to != "b" }
		cells, moved := w.measure(0), map[string]bool{}
		moves := Plan(cells, reaches)
		w.random.Shuffle(len(cells), func(i, j int) { cells[i], cells[j] = cells[j], cells[i] })
		slices.Reverse(cells[0].Tenants)
		if again := Plan(cells, reaches); !slices.Equal(moves, again) {
			t.Fatalf("seed %d: in another order, %v becomes %v", seed, moves, again)
		}
		for _, move := range moves {
			tenant, before := w.named(move.Tenant), w.fullness(move.From)
			if tenant.cell != move.From || tenant.Stays || moved[move.Tenant] || !reaches(move.Tenant, move.From, move.To) {
				t.Fatalf("seed %d: %v is barred", seed, move)
			}
			if w.make(move); max(w.fullness(move.From), w.fullness(move.To)) >= before {
				t.Fatalf("seed %d: %v does not help", seed, move)
			}
			moved[move.Tenant], made = true, made+1
		}
	}
	if made < 500 {
		t.Errorf("only %d moves were planned", made)
	}
}

func TestUnderASteadyLoadTheMovesEndAndNoRefusalIsLeftThatAMoveWouldEnd(t *testing.T) {
	for seed := range uint64(300) {
		w := newWorld(seed)
		// A round a day is past every rest, so only the plans themselves keep the tenants still.
		for round := range 30 {
			w.now += 25 * time.Hour
			moves := Plan(w.measure(0), anywhere)
			if len(moves) > 0 && round >= 5 {
				t.Fatalf("seed %d: round %d still has %v", seed, round, moves)
			}
			for _, move := range moves {
				w.make(move)
			}
		}
		for _, tenant := range w.tenants {
			from := tenant.cell
			for _, to := range w.cells {
				wasRefusing := w.fullness(from) > w.capacity
				tenant.cell = to
				ends := w.fullness(from) <= w.capacity && w.fullness(to) < w.capacity*9/10
				if tenant.cell = from; wasRefusing && ends {
					t.Errorf("seed %d: %s could have gone from %s to %s", seed, tenant.Name, from, to)
				}
			}
		}
	}
}

func TestHoweverTheLoadSwingsNoTenantSoonReturns(t *testing.T) {
	returns := 0
	for seed := range uint64(100) {
		w := newWorld(seed)
		for range 200 {
			w.now += 10 * time.Second
			w.tenants[w.random.IntN(len(w.tenants))].Load = w.random.IntN(1 + w.random.IntN(1+w.random.IntN(2400)))
			for _, move := range Plan(w.measure(1), anywhere) {
				if tenant := w.named(move.Tenant); slices.Contains(tenant.Left, move.To) {
					if returns++; w.now-tenant.movedAt < 10*time.Minute {
						t.Fatalf("seed %d: %v after %v", seed, move, w.now-tenant.movedAt)
					}
				}
				w.make(move)
			}
		}
	}
	if returns == 0 {
		t.Error("no tenant ever returned")
	}
}

func TestChanceAloneMovesNobody(t *testing.T) {
	for seed := range uint64(100) {
		w := newWorld(seed)
		w.tenants, w.capacity = nil, math.MaxInt
		for i := range 20 * len(w.cells) {
			w.tenants = append(w.tenants, &resident{Tenant: Tenant{Name: fmt.Sprint("h", i), Load: 50}, cell: w.cells[i%len(w.cells)]})
		}
		for range 50 {
			if moves := Plan(w.measure(1), anywhere); len(moves) > 0 {
				t.Fatalf("seed %d: %v", seed, moves)
			}
		}
	}
}
