// Package trial calls an outside system as a shim would, with no cell, and tests each ability that is
// declared for it. The calls are real. A trial can show that an ability is false, and never that it is true.
package trial

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidwall/gjson"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/core/wire/batch"
	"larchfield.example/unidose/internal/node/connector"
)

// Trial is run once.
type Trial struct {
	App       *app.Definition
	Connector *connector.Connector
	// Call is an index in the rules, and Request a JSON object.
	Call    int
	Request []byte
	// Tenant, unless empty, is the one in its calls' ids. Otherwise that is the request's.
	Tenant string
	// Patience is how long each answer is waited for.
	Patience time.Duration
	Out      io.Writer

	// calls counts the ids that it has made up, the first at began.
	calls    int
	began    time.Time
	printing sync.Mutex
	// unnamed counts the responses that lacked the echo.
	unnamed atomic.Int64
}

// A check makes at most that many calls that the system should perform.
type check struct {
	title string
	calls int
	run   func(ctx context.Context, first outcome) error
}

func (t *Trial) checks() (checks []check) {
	if t.Connector.System.Settle {
		checks = append(checks,
			check{"settle gives a performed call's reply", 0, t.settlesPerformed},
			check{"a call that settle has voided is ignored", 1, t.ignoresVoided},
			check{"settle does not void a call that is under way", len(raceDelays), t.settlesUnderWay})
	}
	if t.Connector.System.HasStore() {
		checks = append(checks, check{"store names the database", 0, t.namesStore})
	}
	if slices.Contains(t.Connector.Abilities().GetLookups(), t.name()) {
		checks = append(checks, check{"lookup finds that call and no other", 0, t.looksUp})
	}
	if t.Connector.Abilities().GetKeyKeptMs() > 0 {
		checks = append(checks,
			check{"a redelivery gets the first reply", 0, t.keepsKey},
			check{"a redelivery does not repeat a call that is under way", 1, t.keepsKeyUnderWay})
	}
	if api := t.Connector.API; api != nil && api.Echoes() {
		checks = append(checks, check{"each of those responses repeated its call's id", 0, t.echoed})
	}
	return checks
}

func (t *Trial) name() string { return t.App.Rules.Calls()[t.Call].Name }

// Describe says what Run would do, and sends nothing.
func (t *Trial) Describe() error {
	calls, system := 1, t.Connector.System
	for _, check := range t.checks() {
		calls += check.calls
	}
	t.say("A trial performs REAL ACTIONS. %s at %s will carry out this request up to %d time(s), or more if an ability is false.", system.Label(), system.Address, calls)
	return t.showRequest(&batch.Vote{Call: t.id(1), Request: t.Request})
}

// Run returns an error if the call or any check has failed.
func (t *Trial) Run(ctx context.Context) error {
	t.Connector.Witness = t.witness
	if api := t.Connector.API; api != nil {
		api.NeverCrosses = true
	}
	t.say("\nA call:")
	first := t.exchange(ctx, t.newCall())
	if first.reply == nil {
		return fmt.Errorf("the call got no reply: %w", first.err)
	}
	if err := errors.Join(t.App.Screen(t.Call, first.reply), t.App.Rules.CheckReply(t.Call, first.reply)); err != nil {
		return fmt.Errorf("that reply would leave its call in doubt: %w", err)
	}
	t.say("  ok: the rules can read it")
	failed := 0
	for _, check := range t.checks() {
		t.say("\nWhether %s:", check.title)
		if err := errors.Join(check.run(ctx, first), ctx.Err()); err != nil {
			t.say("  FAILED: %v", err)
			failed++
		} else {
			t.say("  ok")
		}
	}
	if failed > 0 {
		return fmt.Errorf("%d check(s) failed: do not go live with that ability declared", failed)
	}
	t.say("\nNothing was found wrong. That is no proof, and ordered, unshared and not_performed are not tried.")
	return nil
}

// id names a task of its own, so no cell takes the call for one of its tasks'.
func (t *Trial) id(number int) string {
	if t.began.IsZero() {
		t.began = time.Now()
	}
	tenant := cmp.Or(t.Tenant, gjson.GetBytes(t.Request, t.App.Words.Tenant).Str)
	if app.CheckName("tenant", tenant) != nil {
		tenant = "trial"
	}
	return fmt.Sprintf("trial:%d:%s:trial-%d-%[1]d:%[4]s:1", number, tenant, t.began.UnixMilli(), t.name())
}

func (t *Trial) newCall() *batch.Vote {
	t.calls++
	return &batch.Vote{Call: t.id(t.calls), Request: t.Request}
}
