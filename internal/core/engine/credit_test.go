package engine_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"larchfield.example/unidose/internal/core/callid"
	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
)

// A behaviour answers one vote, for a call or for settle. Nil leaves it unanswered.
type behaviour func(c *et.Cell, call string, isSettle bool)

func replies(body string) behaviour {
	return func(c *et.Cell, call string, _ bool) { c.ReplyTo(call, body) }
}

// drops loses each call, and voids it when it is asked.
func drops(c *et.Cell, call string, isSettle bool) {
	if isSettle {
		c.ReplyTo(call, et.Void)
	}
}

func garbles(c *et.Cell, call string, _ bool) { c.ReplyTo(call, `{"error":"maintenance"}`) }

// An outage is a cell in which h1 has the cabinet east and h2 west, and whose register is on probation.
type outage struct {
	*et.Cell
	systems map[string]behaviour
	ticks   int
	// left has, for each hospital, the tick at which each order first called its cabinet.
	left map[string][]int
}

func newOutage(t *testing.T, register, east et.Abilities) *outage {
	o := &outage{Cell: et.New(t), left: map[string][]int{}}
	wantAssign(t, o.Cell, "", "cabinet/east h1", "cabinet/west h2", "cabinet *")
	o.Open("cabinet/west", et.Ordered|et.Settle)
	o.systems = map[string]behaviour{
		"formulary": replies(et.Controlled), "billing": replies(et.Done), "cabinet/east": replies(et.Released), "cabinet/west": replies(et.Released),
	}
	o.Open("cabinet/east", east)
	o.Close("register")
	o.Open("register", register)
	return o
}

// order places that many for the hospital, each with its own patient and bin.
func (o *outage) order(hospital string, count int) {
	for i := range count {
		id := fmt.Sprint(hospital, "-", o.ticks, "-", i)
		order := o.Order(id, id, id)
		order.Hospital = hospital
		o.Offer(order)
	}
}

// serve lets the systems take their votes, until there are no more.
func (o *outage) serve() {
	for busy := true; busy; {
		busy = false
		for _, label := range []string{"formulary", "cabinet", "cabinet/east", "cabinet/west", "billing", "register"} {
			busy = o.serveAt(label) || busy
		}
	}
}

func (o *outage) serveAt(label string) (busy bool) {
	o.PassChallenge(label)
	epoch := o.Epoch(label)
	votes := epoch.Stream()
	if len(votes) == 0 {
		return false
	}
	o.Commit(&wire.Command{Kind: &wire.Command_Forwarded{Forwarded: &wire.Forwarded{
		System: epoch.System, Instance: wire.InstanceID(epoch.Instance), Nonce: epoch.Nonce, Through: epoch.Forwarded + uint64(len(votes)),
	}}})
	for _, vote := range votes {
		hospital, _, system := callid.Parse(vote.Call)
		isSettle := len(vote.Request) == 0
		if !isSettle && system == "cabinet" {
			o.left[hospital] = append(o.left[hospital], o.ticks)
		}
		if answer := o.systems[label]; answer != nil {
			answer(o.Cell, vote.Call, isSettle)
		}
	}
	return true
}

func (o *outage) run(ticks int) {
	for o.serve(); ticks > 0; ticks-- {
		tick(o.Cell, 1)
		o.ticks++
		o.serve()
	}
}

func (o *outage) reopen(label string, restarted bool) {
	o.Close(label)
	last := o.Epoch(label)
	open := &wire.OpenEpoch{System: last.System, Number: last.Number + 1, Nonce: last.Number + 1, Restarted: restarted}
	o.Commit(&wire.Command{Kind: &wire.Command_OpenEpoch{OpenEpoch: open}})
}

// wantCredit holds that the hospital's doses left after exactly 0, 2, 6, 14 and 30 times a call's time.
func (o *outage) wantCredit(t *testing.T, hospital string) {
	t.Helper()
	if want := []int{0, 6, 18, 42, 90}; !slices.Equal(o.left[hospital], want) {
		t.Errorf("the doses of %s left at the ticks %v, want %v", hospital, o.left[hospital], want)
	}
}

func TestEachHospitalHasItsOwnCreditWhateverGoesWrong(t *testing.T) {
	const turn = 5 * et.CallTicks
	for name, test := range map[string]struct {
		register, east et.Abilities
		systems        map[string]behaviour
		// trouble comes again and again.
		trouble func(*outage)
		// notH1 says that h1's cabinet calls are no measure of its debts.
		notH1 bool
	}{
		"the register hangs":                {},
		"an ordered one hangs":              {register: et.Ordered},
		"one that can settle hangs":         {register: et.Settle},
		"it voids every call":               {register: et.Settle, systems: map[string]behaviour{"register": drops}},
		"it gives bad replies":              {systems: map[string]behaviour{"register": garbles}},
		"its shim restarts":                 {trouble: func(o *outage) { o.reopen("register", false) }},
		"it restarts, and hangs again":      {trouble: func(o *outage) { o.reopen("register", true) }},
		"billing hangs too":                 {systems: map[string]behaviour{"billing": nil}},
		"a cabinet loses its replies":       {systems: map[string]behaviour{"cabinet/east": nil}},
		"a cabinet that can settle hangs":   {east: et.Settle, systems: map[string]behaviour{"cabinet/east": nil}},
		"a cabinet gives bad replies":       {systems: map[string]behaviour{"cabinet/east": garbles}},
		"a cabinet voids every call":        {east: et.Settle, systems: map[string]behaviour{"cabinet/east": drops}, notH1: true},
		"the other hospital's bin is empty": {systems: map[string]behaviour{"cabinet/east": replies(et.Empty)}, notH1: true},
		"the other's cabinet is closed":     {trouble: func(o *outage) { o.Close("cabinet/east") }, notH1: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			o := newOutage(t, test.register, test.east)
			maps.Copy(o.systems, test.systems)
			o.order("h1", 6)
			o.order("h2", 6)
			for range 8 {
				if o.run(turn); test.trouble != nil {
					test.trouble(o)
				}
			}
			if o.wantCredit(t, "h2"); !test.notH1 {
				o.wantCredit(t, "h1")
			}
		})
	}
}

// The register has one call at a time, so most of these debts are still to be sent.
func TestCreditComesAtTheVeryTickOfEachDoublingHoweverManyOthersOwe(t *testing.T) {
	o := newOutage(t, et.Neither, et.Neither)
	o.systems["cabinet"] = replies(et.Released)
	for i := range 20 {
		o.order(fmt.Sprint("far", i), 2)
	}
	o.order("h1", 6)
	o.run(40 * et.CallTicks)
	o.wantCredit(t, "h1")
}

func TestAnEmptyBinGivesItsCreditBackAndMovesNoClock(t *testing.T) {
	o := newOutage(t, et.Neither, et.Neither)
	o.order("h1", 1)
	o.run(2 * et.CallTicks)
	o.systems["cabinet/east"] = replies(et.Empty)
	o.order("h1", 3)
	o.run(1)
	o.systems["cabinet/east"] = replies(et.Released)
	o.order("h1", 2)
	o.run(0)
	if want := []int{0, 6, 6, 6, 7}; !slices.Equal(o.left["h1"], want) {
		t.Errorf("the cabinet was called at the ticks %v, want %v", o.left["h1"], want)
	}
}

func TestAnyNewEntryEndsTheLimitForAll(t *testing.T) {
	o := newOutage(t, et.Neither, et.Neither)
	o.order("h1", 5)
	o.run(2*et.CallTicks - 1)
	o.systems["register"] = replies(et.Done)
	o.order("h2", 5)
	if o.run(0); len(o.left["h1"]) != 5 || len(o.left["h2"]) != 5 {
		t.Fatalf("doses left at the ticks %v", o.left)
	}

	// The next outage knows nothing of that one, though its first debt is still in doubt.
	o.systems["register"], o.left = nil, map[string][]int{}
	o.reopen("register", false)
	o.order("h1", 2)
	if o.run(0); len(o.left["h1"]) != 1 {
		t.Errorf("in the next outage doses left at the ticks %v", o.left)
	}
}

// A controller that is silent about one cabinet is found to be away. Its other cabinets must not wait for each of that one's orders.
func TestTheOnePlaceGoesFirstToWhoeverWasNotLeftUnanswered(t *testing.T) {
	for name, well := range map[string]struct {
		hospital, cabinet string
		// own are the refusals that stand against its call, and dark those against the dark ward's next.
		own, dark int
	}{"ward": {"h1", "well", 1, 3}, "hospital": {"h2", "c1", 0, 2}} {
		t.Run(name, func(t *testing.T) {
			c := et.New(t)
			c.Close("cabinet")
			c.Open("cabinet", et.Neither)
			controlled(c, "dark1", "dark2", "dark3")
			order := c.Order("well", "ann", "saline")
			order.Hospital, order.Cabinet = well.hospital, well.cabinet
			c.Offer(order)
			answerOnlyVote(c, "formulary", "well", et.Free)
			c.WantSent("cabinet", "dark1")
			tick(c, et.CallTicks+well.own)
			c.WantSent("cabinet", "well")
			tick(c, et.CallTicks+well.dark-1)
			c.WantSent("cabinet")
			tick(c, 1)
			c.WantSent("cabinet", "dark2")
		})
	}
}

func TestACabinetThatNeitherAnswersNorSettlesGetsAnotherCallOnCredit(t *testing.T) {
	c := et.New(t)
	c.Close("cabinet")
	c.Open("cabinet", et.Settle)
	controlled(c, "first", "second")
	tick(c, 2*et.CallTicks-1)
	if c.Lookup("second").State != "pending" || c.Epoch("cabinet").Health.Unheard != 1 {
		t.Fatal("the second call was made early")
	}
	tick(c, 1)
	c.Reply("cabinet", "second", et.Empty)
	c.Want("second", "rejected out_of_stock")
}

func TestAnAttemptAfterAVoidIsNoDebtToItsOwnSystem(t *testing.T) {
	c := et.New(t)
	c.Close("cabinet")
	c.Open("cabinet", et.Settle)
	c.Place(c.Order("dropped", "ann", "aspirin"), et.Free)
	c.WantSent("cabinet", "dropped")
	tickUntilAsked(c, "cabinet")
	c.Reply("cabinet", "dropped", et.Void)
	if tick(c, 2); c.Lookup("dropped").State != "pending" || len(c.Epoch("cabinet").Health.Debts) > 0 {
		t.Errorf("the cabinet has %v", c.Epoch("cabinet").Health)
	}
}

func TestAnAttemptAfterAVoidIsStillADebtToAnotherSystem(t *testing.T) {
	o := newOutage(t, et.Neither, et.Settle)
	o.systems["cabinet/east"] = func(c *et.Cell, call string, isSettle bool) {
		if drops(c, call, isSettle); len(o.left["h1"]) > 1 && !isSettle {
			c.ReplyTo(call, et.Released)
		}
	}
	o.order("h1", 3)
	o.run(6 * et.CallTicks)
	if left := o.left["h1"]; len(left) != 3 || left[2]-left[1] != 2*et.CallTicks {
		t.Errorf("the cabinet was called at the ticks %v", left)
	}
}

// N980
func TestAnEmptyBinLendsNothingToAHospitalWhoseCabinetIsSilent(t *testing.T) {
	o := newOutage(t, et.Neither, et.Neither)
	o.systems["cabinet/east"], o.systems["cabinet/west"] = nil, replies(et.Empty)
	o.order("h1", 6)
	for range 40 {
		o.order("h2", 1)
		o.run(et.CallTicks)
	}
	o.wantCredit(t, "h1")
}

// N1662
func TestACabinetThatDropsItsControlledDosesHoldsUpNoOtherHospital(t *testing.T) {
	o := newOutage(t, et.Neither, et.Neither)
	o.systems["cabinet/east"], o.systems["register"] = nil, replies(et.Done)
	o.order("h1", 10)
	o.run(3 * et.CallTicks)
	o.order("h2", 3)
	if o.run(0); len(o.left["h2"]) != 3 {
		t.Errorf("doses left at the ticks %v", o.left)
	}
}
