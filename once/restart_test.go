package once_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/engine/ondisk"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/once"
)

var scriptSeeds = flag.Uint64("scripts", 40, "how many seeds TestARestartChangesNothingWhateverTheRules runs")

// A script is a request that spells out its own rules.
type script struct {
	Lanes []string
	Key   string
	Steps []struct {
		Verb string
		Call int
	}
}

var (
	scriptCalls = []*once.Call[posting, verdict]{
		once.NewCall[posting, verdict]("fraud", once.ReadOnly), once.NewCall[posting, verdict]("bank.look", once.ReadOnly),
		debit, credit, once.NewCall[posting, verdict]("mail"),
	}
	visits = once.NewHistory[int]("visits")
)

func scripted() (app once.App[script]) {
	for _, call := range scriptCalls {
		app.Calls = append(app.Calls, call)
	}
	app.Plan = func(p *once.Plan, s script) {
		balance.Claim(p, s.Key)
		visits.Claim(p, "all", s.Key)
		for i, lane := range s.Lanes {
			if lane != "" {
				scriptCalls[i].InOrder(p, lane)
			}
		}
	}
	app.Run = func(t *once.Task, s script) error {
		for i, step := range s.Steps {
			switch call := scriptCalls[step.Call]; step.Verb {
			case "do":
				_, _ = call.Do(t, posting{})
			case "start":
				call.Start(t, posting{})
			case "expect":
				call.Expect(t, true)
			case "count":
				before, _ := balance.Get(t, s.Key)
				balance.Set(t, s.Key, before+1)
			case "visit":
				earlier, _ := visits.Recent(t, "all")
				visits.Add(t, "all", s.Key, len(earlier))
			case "commit":
				t.Commit()
			}
			t.Note("step", i)
		}
		return nil
	}
	return app
}

func drawScript(random *rand.Rand) (s script) {
	pick := func(from ...string) string { return from[random.IntN(len(from))] }
	add := func(verb string, call int) {
		s.Steps = append(s.Steps, struct {
			Verb string
			Call int
		}{verb, call})
	}
	s.Key = pick("a", "b", "c")
	add(pick("", "expect"), random.IntN(len(scriptCalls)))
	commitAt := random.IntN(2 * len(scriptCalls))
	for i := range scriptCalls {
		s.Lanes = append(s.Lanes, pick("", "x", "y"))
		if i < commitAt {
			add(pick("", "", "", "count", "visit"), 0)
		} else if i == commitAt {
			add("commit", 0)
		}
		add(pick("", "do", "start", "start"), i)
	}
	return s
}

// The engine runs a task only when it is woken, and a replica that restarts runs them all.
// So a task that could go on and was not woken would make the two disagree.
func TestARestartChangesNothingWhateverTheRules(t *testing.T) {
	restartAtEachStep(t, func(*cell[script], *rand.Rand, []string) {})
}

func TestARestartChangesNothingWhicheverTasksAreCancelled(t *testing.T) {
	restartAtEachStep(t, func(c *cell[script], random *rand.Rand, ids []string) {
		if len(ids) > 0 && random.IntN(4) == 0 {
			c.cancel(ids[max(0, len(ids)-1-random.IntN(4))])
		}
	})
}

func restartAtEachStep(t *testing.T, meddle func(c *cell[script], random *rand.Rand, ids []string)) {
	for seed := range *scriptSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, c := rand.New(rand.NewPCG(seed, 0)), start(t, scripted())
			c.neverRestarts = true
			settings := &wire.Settings{
				WindowMs: hourMS, DeadlineMs: 5000, RetentionMs: 9 * hourMS, MaxInFlight: 8 << random.IntN(4), CallTicks: 4, Total: seed%4 == 0,
			}
			if why := c.commit(&wire.Command{Kind: &wire.Command_Act{Act: &wire.Act{Id: 1, Kind: &wire.Act_ChangeSettings{ChangeSettings: settings}}}}).Why; why != "" {
				t.Fatal(why)
			}
			var ids []string
			for step := range 150 {
				switch random.IntN(5) {
				case 0:
					ids = append(ids, fmt.Sprint(step))
					c.submit(fmt.Sprint(step), drawScript(random))
				case 1:
					c.wait(100)
				default:
					c.apply(&wire.Entry{}, c.drawNews(random, ids)...)
				}
				meddle(c, random, ids)
				if _, err := engine.Restore(c.name, c.rules, c.disk, c.saved); err != nil {
					t.Fatalf("after step %d: %v", step, err)
				}
			}
		})
	}
}

// drawNews returns one entry's replies, voids, and changes of epoch.
func (c *cell[R]) drawNews(random *rand.Rand, ids []string) (news []*wire.Command) {
	for _, id := range ids {
		task := c.record(id)
		for name, call := range ondisk.CallsOf(task) {
			reply := &wire.Reply{Call: engine.AttemptID(task, name, call.Voids+1), Body: []byte(yes)}
			switch draw := random.IntN(16); {
			case call.Stage != wire.Call_BOUND:
			case draw < 3:
				news = append(news, &wire.Command{Kind: &wire.Command_Reply{Reply: reply}})
			case draw == 3:
				news = append(news, &wire.Command{Kind: &wire.Command_BadReply{BadReply: &wire.BadReply{Call: reply.Call, Performed: true}}})
			case draw < 10:
				news = append(news, &wire.Command{Kind: &wire.Command_Resolve{Resolve: &wire.Resolve{Reply: &wire.Reply{Call: reply.Call}}}})
			}
		}
	}
	for _, system := range engine.Systems(c.rules) {
		switch epoch, draw := c.engine.Epoch(system), random.IntN(12); {
		case !epoch.Open && draw < 6:
			open := &wire.OpenEpoch{System: system, Number: epoch.Number + 1, Nonce: epoch.Number + 1, Ordered: draw < 4, Settle: draw%2 == 0}
			news = slices.Insert(news, 0, &wire.Command{Kind: &wire.Command_OpenEpoch{OpenEpoch: open}})
		case draw == 0:
			news = append(news, &wire.Command{Kind: &wire.Command_CloseEpoch{CloseEpoch: &wire.CloseEpoch{System: system, Number: epoch.Number, Nonce: epoch.Nonce}}})
		case draw < 6:
			forwarded := &wire.Forwarded{System: system, Nonce: epoch.Nonce, Through: epoch.Forwarded + uint64(len(epoch.Stream()))}
			forwarded.Challenge = &wire.ChallengeAnswer{Call: epoch.Whereabouts.Challenge, Quiz: epoch.Whereabouts.Challenge}
			news = append(news, &wire.Command{Kind: &wire.Command_Forwarded{Forwarded: forwarded}})
		}
	}
	return news
}
