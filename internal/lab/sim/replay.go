package sim

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/outside"
	listing "larchfield.example/unidose/internal/core/record"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/ops/mover"
	"larchfield.example/unidose/internal/ops/operator"
	"larchfield.example/unidose/internal/ops/recovery"
	"larchfield.example/unidose/once/onceclient"
)

var errDeclined = errors.New("the cell declined")

// demandUnfenced follows the runbook with the real command: it restarts the systems, copies their
// logs and replays them. The command may die at any step, and is then run again.
func (c *cell) demandUnfenced() { c.demandUnfencedWith(nil) }

// demandUnfencedWith has only so many lines of each system's log, unless that is nil.
// The operator then goes on despite every sign, and has nothing but the horizon. It returns those signs.
func (c *cell) demandUnfencedWith(lines map[*system]int) (despite []string) {
	w := c.w
	w.demandRaise()
	w.demandNo(func() string {
		if c.count(func(r *replicaNode) bool { return r.up && r.status().Marking }) > 0 {
			return "the logs are not marked"
		}
		return ""
	})
	replay := recovery.Replay{
		App: w.load.App, Cell: c.name, Configured: w.directory, Logs: map[string][]io.ReaderAt{}, Settling: map[string]bool{},
		Why: "restored", Say: w.logf, Random: w.random.Uint64, Serial: true,
	}
	for _, s := range w.systems {
		s.crash()
		s.start()
		log := s.log
		if lines != nil {
			log = log[:lines[s]]
		}
		rotated := w.random.IntN(len(log) + 1)
		for _, in := range s.instances {
			replay.Logs[in.label], replay.Settling[in.label] = s.rotatedLog(log, in, rotated), s.spec.Settle && w.isCalled(in)
			// A call may have been lost just where its log was rotated, and this operator knows that no file is missing.
			replay.Despite = append(replay.Despite, in.label+":2")
		}
	}
	patience := w.recoveryLimit()
	if lines != nil || w.setup.ahead < patience/4 {
		steppedBack := time.Duration(max(0, -c.furthest().Timekeeping().GetSteppedMs())) * ms // The horizon allows for that too.
		patience += w.setup.ahead + steppedBack
		w.reached["horizon waited out"]++
	} else {
		replay.LostAt = dawn.AddDate(-1, 0, 0) // Whole logs need no horizon, which would be most of the run.
		replay.Despite = append(replay.Despite, recovery.DespiteLostAt)
	}
	var withheld map[string][]io.ReaderAt
	if lines == nil {
		withheld = w.withholdLogs(&replay)
	}
	c.demandReplayed(&replay, patience, lines != nil)
	w.reached["action logs replayed"]++
	c.restored = false // The same loss must not fence it again.
	if len(withheld) > 0 {
		c.waitForLogs(&replay, withheld)
	}
	return replay.Despite
}

// demandReplayed runs the command until no replica is fenced, and no tenant waits whose logs are given.
func (c *cell) demandReplayed(replay *recovery.Replay, patience time.Duration, isReckless bool) {
	w := c.w
	isNeeded := func(s replica.Status) bool { return s.Fence != nil || w.waitsNeedlessly(s.Waiting, replay.Without) }
	pending, running := "the fence is not lifted", false
	lifted := w.until(patience, func() bool {
		if !c.lacksLogs {
			c.fencedUntil = w.clock().Add(max(0, c.time.lead))
		}
		if !running && pending != "" {
			running = true
			run := &moverRun{}
			if w.chance(0.3) {
				w.after(w.spread(ms, 500*ms), func() { run.dead = true })
			}
			replay.Cells = run
			w.runMover(run, "", func(mover.Mover) error { return replay.Run(context.Background()) }, func(err error) {
				e := c.furthest()
				if !w.answerRefusal(replay, err, isReckless) && isNeeded(replica.Status{Fence: e.Fence(), Waiting: engine.WaitingIn(e)}) {
					w.fail("the replay was refused: %v", err)
				}
				w.after(time.Second, func() { // A last step of one that died has taken effect by then, or never will.
					running, pending = false, fmt.Sprint("the fence is not lifted: ", err)
					if c.count(func(r *replicaNode) bool { return !r.up || isNeeded(r.status()) }) == 0 {
						pending = ""
					}
				})
			})
		}
		return pending == ""
	})
	if !lifted {
		w.fail("no progress: %s", pending)
	}
}

// isCalled is false for an instance that is retired, or not yet in the configuration.
func (w *world) isCalled(in *instance) bool {
	return w.directory == nil || slices.ContainsFunc(w.directory.List, func(listed *wire.Instance) bool {
		return listed.Label() == in.label && (listed.Rest || len(listed.Tenants) > 0)
	})
}

// answerRefusal gives the operator's word where the command may ask for it. It reports false for any other refusal.
func (w *world) answerRefusal(replay *recovery.Replay, err error, isReckless bool) bool {
	if err == nil || errors.Is(err, errMoverDied) || errors.Is(err, errDeclined) {
		return true
	}
	given := len(replay.Despite)
	if errors.Is(err, operator.ErrNotWhole) {
		for _, sign := range strings.Split(err.Error(), "\n")[1:] {
			// Nothing but a person can show that an empty log's instance was idle, or that a log with no mark rightly lacks a pending call.
			if name, _, _ := strings.Cut(sign, ": "); isReckless || strings.HasSuffix(name, ":empty") || strings.HasSuffix(name, ":pending") {
				replay.Despite = append(replay.Despite, name)
			}
		}
	}
	if replay.WholeSince.IsZero() && asksHowFarBack(err) {
		// These logs have never been cut at their starts, however late their first lines are.
		replay.WholeSince, replay.Despite = dawn, slices.AppendSeq(replay.Despite, maps.Keys(replay.Logs))
		slices.Sort(replay.Despite)
		w.reached["old task replayed on the operator's word"]++
	}
	return len(replay.Despite) > given
}

// asksHowFarBack reports whether a replay was refused for a task that is older than retention.
func asksHowFarBack(err error) bool {
	return errors.Is(err, operator.ErrNotWhole) &&
		(strings.Contains(err.Error(), "--whole-since") || strings.Contains(err.Error(), "may lack a call that followed"))
}

// rotatedLog returns an instance's action log, as two files.
func (s *system) rotatedLog(log []outside.Action, in *instance, rotated int) []io.ReaderAt {
	var files [2]bytes.Buffer
	for i, action := range log {
		if s.instanceCalled(action.Call) != in {
			continue
		}
		file := &files[min(1, i/max(1, rotated))]
		encoder := json.NewEncoder(file)
		if encoder.SetEscapeHTML(false); encoder.Encode(action) != nil {
			s.w.fail("%s can't write the line of %s", s, action.Call)
		}
	}
	return []io.ReaderAt{bytes.NewReader(files[0].Bytes()), bytes.NewReader(files[1].Bytes())}
}

// Attempts implements recovery.ReplayCells.
func (m *moverRun) Attempts(ctx context.Context, cell, system string, after uint64, parked string) (page onceclient.CallAttempts, err error) {
	var encoded []byte
	err = m.ask(ctx, cell, replica.Request{InReplay: true, EvenFenced: true, Read: func(e *engine.Engine, _ uint64) bool {
		listed := listing.BeginListing(e, system, after, parked)
		if err := listed.Fill(m.w.load.App, m.view(cell, e), func(string) bool { return true }); err != nil {
			m.w.fail("listing attempts: %v", err)
		}
		encoded, _ = json.Marshal(listed) // An error shows below.
		return true
	}})
	if err == nil {
		err = json.Unmarshal(encoded, &page)
	}
	return page, err
}

// Replay implements recovery.ReplayCells.
func (m *moverRun) Replay(ctx context.Context, cell string, step *wire.ReplayStep) error {
	m.w.reached["task replayed"] += len(step.Traces)
	return m.ask(ctx, cell, replica.Request{Command: &wire.Command{Kind: &wire.Command_Replay{Replay: step}}})
}

// Act implements recovery.ReplayCells.
func (m *moverRun) Act(ctx context.Context, cell string, act *wire.Act) error {
	return m.ask(ctx, cell, replica.Request{Command: &wire.Command{Kind: &wire.Command_Act{Act: act}}})
}

// Acts implements recovery.ReplayCells.
func (m *moverRun) Acts(ctx context.Context, cell string) ([]*wire.Act, error) {
	var encoded [][]byte
	err := m.ask(ctx, cell, replica.Request{EvenHalted: true, Read: func(e *engine.Engine, _ uint64) bool {
		encoded = slices.Collect(e.ActsAfter(0))
		return true
	}})
	if err != nil {
		return nil, err
	}
	acts, _, err := engine.DecodeActs(slices.Values(encoded), math.MaxInt)
	return acts, err
}

// resendAll has the senders send every task again, but for those that they were told had failed.
// Nothing remembers such a one if it was forgotten, so it would be new.
func (w *world) resendAll() {
	for _, j := range slices.Clone(w.jobs) {
		if !w.wasToldFailed(j.Tenant, j.ID) {
			again := &job{Request: j.Request, program: j.program, cell: j.cell, sentAt: j.sentAt, first: j.first}
			w.jobs = append(w.jobs, again)
			w.after(w.between(0, 2*time.Second), func() { w.place(again) })
		}
	}
}

// checkRemembered follows a replay. Each task that a client saw succeed has its record as it was,
// or an incident if the application can't rebuild it, and counts once in its history.
func (w *world) checkRemembered(jobs []*job) {
	for _, j := range jobs {
		was := j.record
		if w.err != nil || was == nil || j.isFact() || !was.succeeded() || w.canFail(was.Task) || w.clock().Sub(j.sentAt) > w.setup.window/2 {
			continue
		}
		e := w.soleOwner(j.Tenant).furthest()
		if slices.ContainsFunc(e.Incidents(), func(incident *wire.Incident) bool {
			tenant, id, _ := callid.Parse(incident.Call)
			return tenant == j.Tenant && id == j.ID
		}) {
			if w.load.App.Recovery.Rebuilds && !w.setup.guessing && !w.setup.retrying {
				w.fail("the replay of whole logs raised an incident for %s/%s", j.Tenant, j.ID)
			}
			continue
		}
		now := w.decodeRecord(e.Record(j.Tenant, j.ID))
		sameReply := func(a, b *wire.Call) bool { return bytes.Equal(a.Reply, b.Reply) }
		if w.load.App.Recovery.Rebuilds && (now.State != was.State || !bytes.Equal(now.Notes, was.Notes) || len(w.cells) == 1 && now.Position != was.Position ||
			len(was.Resolutions) == 0 && !slices.EqualFunc(now.Calls, was.Calls, sameReply)) || now.Id == "" {
			w.fail("%s/%s was %s, and after the replay is %s", j.Tenant, j.ID, was, now)
		}
		if guessing := w.load.Guessing; guessing != nil && w.load.App.Recovery.Rebuilds {
			if entries, err := guessing.Entries(e, j.Request); err != nil || entries != 1 {
				w.fail("after the replay %s/%s counts %d times (%v)", j.Tenant, j.ID, entries, err)
			}
		}
		if w.load.App.Recovery.Rebuilds {
			w.checkFirstIsRemembered(e, j)
		}
		w.reached["task remembered after a restore"]++
	}
}
