package oncetest_test

import (
	"embed"
	"encoding/json"
	"log"
	"os"
	"regexp"
	"testing"
	"time"

	"larchfield.example/unidose/once"
	"larchfield.example/unidose/once/oncetest"
)

type limits struct{ Most int }

func (l *limits) load()   { l.Most += len(os.Getenv("MOST")) }
func (l *limits) reload() { l.load() }
func (l *limits) double() { l.Most *= 2 }
func (l *limits) save()   { _ = os.WriteFile("limits", []byte{byte(l.Most)}, 0o600) }

var (
	fromFile, fromMethod, reloaded, ticking, built limits
	throughPointer                                 = &limits{}
	builtIn                                        embed.FS
	itemName                                       *regexp.Regexp
)

func init() {
	text, _ := os.ReadFile("limits.json")
	_ = json.Unmarshal(text, &fromFile)
}

func init() { fromMethod.load() }

func init() {
	go func() {
		<-make(chan bool)
		ticking.Most++
	}()
}

func init() {
	var err error
	if itemName, err = regexp.Compile("^[a-z]*$"); err != nil {
		log.Fatal(err)
	}
}

// SetUpTheShop is never called. It stands for a main function.
func SetUpTheShop() {
	file, err := os.Open("limits.json")
	if err != nil {
		log.Fatal(err)
	}
	decoder := json.NewDecoder(file)
	_ = decoder.Decode(throughPointer)
	reloaded.reload()

	text, err := builtIn.ReadFile("limits.json")
	if err != nil {
		log.Fatal(err)
	}
	_ = json.Unmarshal(text, &built)
	built.double()
	built.save()
	encoder := json.NewEncoder(file)
	_ = encoder.Encode(&built)
	var shown clock = wallClock{}
	log.Print(shown.now(), built.now())
}

// It is no clock, though its method has that name.
func (l *limits) now() string { return os.Getenv("NOW") }

type clock interface{ now() time.Time }

type (
	wallClock    struct{}
	stoppedClock struct{}
)

func (wallClock) now() time.Time    { return time.Now() }
func (stoppedClock) now() time.Time { return time.Unix(0, 0) }

var onTheWall clock = wallClock{}

var inTheCellar clock = stoppedClock{}

func TestAGlobalThatACallSetsFromTheMachineIsNamed(t *testing.T) {
	for _, broken := range []struct {
		name, says string
		run        func(*once.Task, purchase) error
	}{
		{"a file that init decodes", "os.ReadFile", func(t *once.Task, r purchase) error {
			return sellUnless(fromFile.Most < 0, t, r)
		}},
		{"a file that main decodes through a pointer", "os.Open", func(t *once.Task, r purchase) error {
			return sellUnless(throughPointer.Most < 0, t, r)
		}},
		{"a method", "os.Getenv", func(t *once.Task, r purchase) error {
			return sellUnless(fromMethod.Most < 0, t, r)
		}},
		{"a method's method", "os.Getenv", func(t *once.Task, r purchase) error {
			return sellUnless(reloaded.Most < 0, t, r)
		}},
		{"a goroutine of init", "reads the global variable ticking", func(t *once.Task, r purchase) error {
			return sellUnless(ticking.Most < 0, t, r)
		}},
		{"a clock behind an interface", "time.Now", func(t *once.Task, r purchase) error {
			return sellUnless(onTheWall.now().IsZero(), t, r)
		}},
	} {
		t.Run(broken.name, func(t *testing.T) { wantCaught(t, shop(broken.run), "setup_test.go:", broken.says) })
	}
}

func TestAGlobalThatIsSetUpAlikeOnEveryMachinePasses(t *testing.T) {
	oncetest.Run(t, shop(func(t *once.Task, r purchase) error {
		return sellUnless(built.Most < 0 || !itemName.MatchString("tea") || inTheCellar.now().IsZero(), t, r)
	}), drawPurchase, oncetest.Seeds(1))
}
