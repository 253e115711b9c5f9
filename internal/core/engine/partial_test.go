package engine_test

import (
	"testing"

	"larchfield.example/unidose/internal/core/engine"
	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/engine/incidents"
	"larchfield.example/unidose/internal/core/wire"
)

// These are the replies of two performances, r1 and r2.
const (
	final1       = `{"ref":"r1","released":true,"remaining":96}`
	final2       = `{"ref":"r2","released":true,"remaining":92}`
	empty1       = `{"ref":"r1","released":false}`
	empty2       = `{"ref":"r2","released":false}`
	badCount1    = `{"ref":"r1","released":true,"remaining":"many"}`
	badCount2    = `{"ref":"r2","released":true,"remaining":"many"}`
	preliminary1 = `{"ref":"r1","released":true,"remaining":100,"` + wire.NotFinal + `":true}`
	preliminary2 = `{"ref":"r2","released":true,"remaining":100,"` + wire.NotFinal + `":true}`
	counted      = `{"ref":"manual:c","released":true,"remaining":50}`
)

func TestEachRefIsOnePerformanceHoweverPartialItsReplies(t *testing.T) {
	const twice, voided, different = incidents.PerformedTwice, incidents.VoidedButPerformed, incidents.DifferentReply
	type step func(t *testing.T, c *et.Cell, call string)
	says := func(reply string) step { return func(_ *testing.T, c *et.Cell, call string) { c.ReplyTo(call, reply) } }
	adds := func(reply string) step {
		return func(_ *testing.T, c *et.Cell, call string) { replyUnasked(c, call, reply) }
	}
	flags := func(reply string) step { return func(_ *testing.T, c *et.Cell, _ string) { replyTooLong(c, reply) } }
	person := func(reply string) step {
		return func(t *testing.T, c *et.Cell, call string) { resolveAs(t, c, call, reply) }
	}
	countsTheNext := func(t *testing.T, c *et.Cell, _ string) { resolveAs(t, c, c.Call("cabinet", "o1", 2), counted) }
	copies := func(reply string) step {
		return func(t *testing.T, c *et.Cell, call string) { resolveFromLog(t, c, call, reply) }
	}
	const garbled = `{"released":true,"remaining":-1}`
	logs := func(replies ...string) step {
		return func(_ *testing.T, c *et.Cell, call string) { showLog(c, call, false, replies...) }
	}
	for name, test := range map[string]struct {
		steps []step
		units int64
		kinds []string
	}{
		"a second reply with a bad count":        {[]step{says(final1), adds(badCount2)}, 8, []string{twice}},
		"a second reply with no count":           {[]step{says(final1), adds(`{"ref":"r2","released":true}`)}, 8, []string{twice}},
		"a bad count, then its copy and the log": {[]step{says(final1), adds(badCount2), adds(final2), logs(final1, final2)}, 8, []string{twice}},
		"a first reply with a bad count":         {[]step{says(badCount1), says(final2)}, 8, []string{twice}},
		"two bad counts, and a person":           {[]step{says(badCount1), adds(badCount2), person(counted)}, 8, []string{twice}},
		"a bad count of the same performance":    {[]step{says(badCount1), says(final1), adds(badCount1)}, 4, nil},
		"a bad count with no ref":                {[]step{says(final1), adds(`{"released":true,"remaining":"many"}`)}, 4, nil},
		"a garbled yes, and the log's no":        {[]step{says(garbled), copies(empty1), says(garbled)}, 0, nil},
		"a garbled yes, and a whole no":          {[]step{says(garbled), says(empty1)}, 0, nil},
		"a bad count, and another ref's no":      {[]step{says(badCount1), says(empty2)}, 4, []string{twice}},
		"a bad count after a void":               {[]step{person(et.Void), says(badCount1), says(final1)}, 4, []string{voided}},
		"a void, preliminary and final":          {[]step{person(et.Void), flags(preliminary1), says(final1)}, 4, []string{voided}},
		"a void, preliminary and a person":       {[]step{person(et.Void), flags(preliminary1), countsTheNext, says(final1)}, 4, []string{voided}},
		"a void, a bad count and the log":        {[]step{person(et.Void), says(badCount1), logs(final1), logs(final1)}, 4, []string{voided}},
		"a void, a bad yes and the log's no":     {[]step{person(et.Void), says(badCount1), logs(empty1)}, 0, []string{voided}},
		"a second whose no the log corrects":     {[]step{says(final1), adds(empty2), logs(final1, final2), logs(final1, final2)}, 8, []string{twice}},
		"a log whose yes and no have one ref":    {[]step{says(final1), logs(final1, empty1), logs(final1, empty1)}, 4, []string{twice}},
		"a ref that is used again, and the log": {
			[]step{says(final1), adds(`{"ref":"r1","released":true,"remaining":92}`), logs(final1, `{"ref":"r1","released":true,"remaining":92}`)}, 8, []string{different, twice},
		},
		"a bad count after a person's":            {[]step{person(counted), says(badCount1)}, 4, nil},
		"a bad count after a person's empty bin":  {[]step{person(et.Empty), says(badCount1)}, 4, []string{different}},
		"preliminary, then final":                 {[]step{flags(preliminary1), says(final1), logs(final1)}, 4, nil},
		"both of those twice":                     {[]step{flags(preliminary1), says(final1), adds(preliminary1), adds(final1)}, 4, nil},
		"preliminary, then a final no":            {[]step{flags(preliminary1), says(empty1), flags(preliminary1)}, 0, nil},
		"preliminary, then a person's count":      {[]step{flags(preliminary1), person(counted)}, 4, nil},
		"a person's count that the final refutes": {[]step{flags(preliminary1), person(counted), says(final1)}, 4, []string{different}},
		"a second that stays preliminary":         {[]step{says(final1), adds(preliminary2)}, 8, []string{twice}},
		"a second that becomes final":             {[]step{flags(preliminary1), adds(preliminary2), says(final1), adds(final2)}, 8, []string{twice}},
		"a corrected count":                       {[]step{says(final1), adds(`{"ref":"r1","released":true,"remaining":95}`)}, 4, []string{different}},
		"a corrected no":                          {[]step{says(empty1), adds(final1)}, 4, []string{different}},
		"a second that corrects its no":           {[]step{says(final1), adds(empty2), adds(final2)}, 8, []string{twice}},
		"equal lines of a log":                    {[]step{says(final1), logs(final1, final1, final1), logs(final1, final1, final1)}, 12, []string{twice, twice}},
		"a log that has a repeat before the one that was heard": {
			[]step{says(final1), adds(`{"ref":"r3","released":false}`), logs(final1, final2, `{"ref":"r3","released":false}`)}, 8, []string{twice, twice},
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := et.New(t)
			call := doubtFour(c)
			for _, step := range test.steps {
				step(t, c, call)
			}
			if c.InDoubt() > 0 {
				t.Error("the call is still in doubt")
			}
			wantIncidents(t, c, test.units, test.kinds...)
			wantTold(t, c, test.units)
		})
	}
}

func TestAPartialReplyAnswersNothingAndNobodyMayDenyItsDose(t *testing.T) {
	for _, partial := range []string{preliminary1, badCount1} {
		c := et.New(t)
		call := doubtFour(c)
		replyTooLong(c, partial)
		c.Want("o1", "in_doubt")
		for _, said := range []string{et.Void, et.Empty, empty1} {
			resolve := &wire.Resolve{Reply: &wire.Reply{Call: call, Body: []byte(said)}, By: "pat"}
			if got := c.Commit(&wire.Command{Kind: &wire.Command_Resolve{Resolve: resolve}}); got.Refusal != engine.Replied {
				t.Errorf("after %s, the resolution %q met %+v", partial, said, got)
			}
		}
	}
}

// No log has the attempt that waits for a person's count, so it must not pass for one that was performed.
func TestAnEarlierAttemptsPartialReplyIsNoProofOfOneThatWasNeverSent(t *testing.T) {
	c := et.New(t)
	call := doubtFour(c)
	resolveAs(t, c, call, et.Void)
	c.ReplyTo(call, badCount1)
	if doubts := c.Doubts(); len(doubts) != 1 || doubts[0].Reply != nil || doubts[0].IfVoid != engine.EarlierStands {
		t.Fatalf("the doubts are %+v", doubts)
	}
	resolveAs(t, c, c.Call("cabinet", "o1", 2), et.Void)
	c.Want("o1", "in_doubt")
	denial := &wire.Resolve{Reply: &wire.Reply{Call: c.Call("cabinet", "o1", 3), Body: []byte(et.Empty)}, By: "pat"}
	if got := c.Commit(&wire.Command{Kind: &wire.Command_Resolve{Resolve: denial}}); got.Refusal != engine.Replied {
		t.Fatalf("a denial of the dose met %+v", got)
	}
	showLog(c, call, false, final1)
	wantIncidents(t, c, 4, incidents.VoidedButPerformed)
}
