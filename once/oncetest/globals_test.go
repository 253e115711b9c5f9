package oncetest_test

import (
	"encoding/json"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"larchfield.example/unidose/once"
	"larchfield.example/unidose/once/oncetest"
)

type limits struct{ Most int }

func (l *limits) load()       { l.Most += len(os.Getenv("MOST")) }
func (l *limits) reload()     { l.load() }
func (l *limits) isLow() bool { return l.Most < 0 }

type reloader interface {
	reload()
	isLow() bool
}

type stock struct{ levels map[string]int }

func (s stock) count() { fill(s.levels) }

var (
	behindInterface reloader = &limits{}
	inAStruct                = stock{map[string]int{}}
)

var (
	fromFile, fromArgument, reloaded, ticking, byValue limits
	throughPointer                                     = &limits{}
	filled, copied                                     = map[string]int{}, map[string]int{}
	shuffled                                           = []int{1, 2}
	picked                                             string
	written                                            strings.Builder
	_                                                  = func() bool { byValue.Most++; return true }()
)

func decode(text []byte)       { _ = json.Unmarshal(text, &fromArgument) }
func fill(into map[string]int) { into[os.Getenv("ITEM")]++ }

// SetUpTheShop is never called. It stands for a main function.
func SetUpTheShop() {
	text, _ := os.ReadFile("limits.json")
	_ = json.Unmarshal(text, &fromFile)
	decode(text)
	_ = json.NewDecoder(os.Stdin).Decode(throughPointer)
	later := reloaded.reload
	later()
	go func() { ticking.Most++ }()
	fill(filled)
	maps.Copy(copied, filled)
	slices.Reverse(shuffled[:len(text)])
	for picked = range filled {
	}
	written.Write(text)
	go behindInterface.reload()
	inAStruct.count()
}

type clock interface{ now() time.Time }

type (
	wallClock    struct{}
	stoppedClock struct{}
)

func (wallClock) now() time.Time    { return time.Now() }
func (stoppedClock) now() time.Time { return time.Unix(0, 0) }

var onTheWall clock = wallClock{}

func TestAGlobalThatCannotBeShownToBeConstantIsNamed(t *testing.T) {
	app := shop(func(t *once.Task, r purchase) error {
		t.Note("sum", fromFile.Most+fromArgument.Most+reloaded.Most+ticking.Most+byValue.Most+throughPointer.Most)
		t.Note("more", filled["tea"]+copied["tea"]+shuffled[0]+len(picked)+written.Len())
		return sellUnless(onTheWall.now().IsZero() || behindInterface.isLow() || inAStruct.levels["tea"] < 0, t, r)
	})
	says := []string{"globals_test.go:", "time.Now"}
	for _, name := range strings.Fields("fromFile fromArgument reloaded ticking byValue throughPointer filled copied shuffled picked written behindInterface inAStruct") {
		says = append(says, "reads the global variable "+name+",")
	}
	wantCaught(t, app, says...)
}

var (
	built    = &limits{Most: 3}
	itemName = regexp.MustCompile("^[a-z]*$")
	banned   = []string{"gin"}
	squares  = tableOfSquares()
	inverse  = map[int]int{}
)

var inTheCellar clock = stoppedClock{}

func tableOfSquares() map[int]int { return map[int]int{2: 4} }

func sizeOf(table map[int]int) int { return len(table) }

func init() {
	for root, square := range squares {
		inverse[square] = root //oncetest:allow since no two roots have one square.
	}
}

func TestAGlobalThatOnlyItsDeclarationSetsPasses(t *testing.T) {
	oncetest.Run(t, shop(func(t *once.Task, r purchase) error {
		t.Note("sizes", sizeOf(squares)+inverse[4])
		return sellUnless(built.isLow() || !itemName.MatchString("tea") || slices.Contains(banned, r.Item) || inTheCellar.now().IsZero(), t, r)
	}), drawPurchase, oncetest.Seeds(1))
}
