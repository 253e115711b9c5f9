package recipient_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine/recipient"
	"larchfield.example/unidose/internal/core/wire"
)

// A rig is one instance's cell, and the databases that may be at its address. Each knows only its own calls.
type rig struct {
	recipient.Controller
	// declaresStore is the operator's word, and hasStore the truth.
	declaresStore, hasStore bool
	epoch, tick             uint64
	// database is the one that the latest epoch's connection leads to.
	database string
	calls    map[string]*sent
	out      []string
}

type sent struct {
	database    string
	epoch, tick uint64
	known       *wire.Recipient
}

func newRig(declaresStore, hasStore bool) *rig {
	return &rig{Controller: recipient.Known(new(wire.Whereabouts)), declaresStore: declaresStore, hasStore: hasStore, calls: map[string]*sent{}}
}

func (r *rig) attempt(id string) recipient.Attempt {
	call := r.calls[id]
	return recipient.Attempt{Recipient: call.known, IsLatest: call.epoch == r.epoch, SentTick: call.tick}
}

func (r *rig) miss(id string) { r.calls[id].known = r.Describe(r.attempt(id)) }

func (r *rig) connect(database string) {
	for _, id := range r.out {
		r.miss(id)
	}
	r.epoch, r.database = r.epoch+1, database
	r.Connect(&wire.OpenEpoch{Address: 1, Settle: true, Abilities: &wire.Abilities{Store: r.declaresStore}})
}

// quizFor returns what a shim makes of that database's answer to a settle.
func (r *rig) quizFor(id, database string) string {
	if callid.IsStore(id) && r.hasStore {
		return callid.StorePrefix + database
	}
	if call := r.calls[id]; call != nil && call.database == database {
		return id
	}
	return ""
}

func (r *rig) answerChallenge() {
	id := r.PutChallenge(r.tick)
	r.Grade(&wire.ChallengeAnswer{Call: id, Quiz: r.quizFor(id, r.database)})
}

func (r *rig) send(id string) {
	for r.IsChallenged() {
		r.answerChallenge()
	}
	r.tick++
	r.calls[id], r.out = &sent{database: r.database, epoch: r.epoch, tick: r.tick}, append(r.out, id)
}

func (r *rig) reply(id string) {
	r.out = slices.DeleteFunc(r.out, func(out string) bool { return out == id })
	switch a := r.attempt(id); {
	case !a.IsLatest:
		r.NoteHearsay(a, id)
		r.ChallengeHearsay()
	case a.Recipient != nil:
		r.NoteDoubtAnswered(a, []byte(id), r.tick, 3)
	default:
		r.NoteAnswered([]byte(id), r.tick, 3)
	}
}

// believes reports whether that database's void would count, if it came on another socket than the call's.
func (r *rig) believes(id, database string) bool {
	r.miss(id)
	quizzes := r.calls[id].known.Quizzes
	failed := slices.ContainsFunc(quizzes, func(quiz string) bool { return r.quizFor(quiz, database) != quiz })
	void := &wire.Reply{Address: 1, FailedQuiz: failed, Proven: !failed && len(quizzes) > 0}
	return r.attempt(id).Judge(void) == recipient.Believed
}

func (r *rig) play(script string) {
	for step := range strings.SplitSeq(script, ", ") {
		verb, name, _ := strings.Cut(step, " ")
		switch verb {
		case "connect":
			r.connect(name)
		case "send":
			r.send(name)
		case "reply":
			r.reply(name)
		case "do":
			r.send(name)
			r.reply(name)
		}
	}
}

func TestTheQuizzesOfALostCall(t *testing.T) {
	for _, test := range []struct{ script, plain, withStore string }{
		{"connect A, send lost", "", "store:A"},
		{"connect A, do x, send lost", "x", "store:A x"},
		{"connect A, do x, send lost, do y", "x y", "store:A x y"},
		{"connect A, do x, connect A, send lost", "x", "store:A x"},
		{"connect A, do x, connect B, send lost", "", "store:B"},
		{"connect A, do x, connect B, connect A, send lost", "x", "store:A x"},
		{"connect A, send x, connect A, reply x, send lost", "x", "store:A x"},
		{"connect A, send x, connect B, send lost, reply x", "", "store:B"},
	} {
		for _, r := range []*rig{newRig(false, false), newRig(true, false), newRig(true, true)} {
			want := test.plain
			if r.hasStore {
				want = test.withStore
			}
			r.play(test.script)
			r.miss("lost")
			got := strings.Join(r.calls["lost"].known.Quizzes, " ")
			if got != want {
				t.Errorf("%s, with store declared %v and true %v: the quizzes are %q, want %q", test.script, r.declaresStore, r.hasStore, got, want)
			}
		}
	}
}

func TestAVoidIsJudgedByItsProofAndItsAddress(t *testing.T) {
	quizzed, bare := &wire.Recipient{Address: 1, Quizzes: []string{"x"}}, &wire.Recipient{Address: 1}
	for name, test := range map[string]struct {
		attempt recipient.Attempt
		void    *wire.Reply
		want    recipient.Verdict
	}{
		"proven":                     {recipient.Attempt{Recipient: quizzed}, &wire.Reply{Address: 1, Proven: true}, recipient.Believed},
		"with no quiz":               {recipient.Attempt{Recipient: bare}, &wire.Reply{Address: 1}, recipient.Unproven},
		"from before its quiz":       {recipient.Attempt{Recipient: quizzed}, &wire.Reply{Address: 1}, recipient.Premature},
		"from another address":       {recipient.Attempt{Recipient: quizzed}, &wire.Reply{Address: 2, Proven: true}, recipient.Unproven},
		"from an address never kept": {recipient.Attempt{Recipient: &wire.Recipient{}}, &wire.Reply{Address: 2, Proven: true}, recipient.Believed},
		"with a failed quiz":         {recipient.Attempt{Recipient: quizzed}, &wire.Reply{Address: 1, FailedQuiz: true}, recipient.Unproven},
	} {
		if got := test.attempt.Judge(test.void); got != test.want {
			t.Errorf("a void %s got the verdict %d, want %d", name, got, test.want)
		}
	}
}

// With one database, a void is believed whenever the system has store, or had answered a call before this one was sent.
func TestOnlyTheDatabaseThatHadACallCanVoidIt(t *testing.T) {
	for seed := range uint64(3000) {
		random := rand.New(rand.NewPCG(seed, 0))
		declared := random.IntN(3) > 0
		r, databases := newRig(declared, declared && random.IntN(3) > 0), []string{"A", "B", "C"}[:1+random.IntN(3)]
		anyDatabase := func() string { return databases[random.IntN(len(databases))] }
		provable, hasAnswered := map[string]bool{}, false
		r.connect(anyDatabase())
		for step := range 40 {
			switch draw := random.IntN(6); {
			case draw == 0:
				r.connect(anyDatabase())
			case draw == 1 && r.IsChallenged():
				r.answerChallenge()
			case draw == 2 || len(r.out) == 0:
				id := fmt.Sprint(step)
				r.send(id)
				provable[id] = len(databases) == 1 && (hasAnswered || r.hasStore)
			case draw == 3:
				r.reply(r.out[random.IntN(len(r.out))])
				hasAnswered = true
			default:
				id, database := r.out[random.IntN(len(r.out))], anyDatabase()
				believed := r.believes(id, database)
				if believed && database != r.calls[id].database || provable[id] && !believed {
					t.Fatalf("seed %d: call %s went to %s, and whether %s is believed is %v", seed, id, r.calls[id].database, database, believed)
				}
			}
		}
	}
}
