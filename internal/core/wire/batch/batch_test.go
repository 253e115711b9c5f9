package batch_test

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"larchfield.example/unidose/internal/core/wire/batch"
)

// A draw favours the values at which a number takes one more byte.
type draw struct{ *rand.Rand }

func seeded(seed uint64) draw { return draw{rand.New(rand.NewPCG(seed, 0))} }

func (d draw) number() uint64 {
	return []uint64{0, 1, 127, 128, 1<<64 - 1, d.Uint64()}[d.IntN(6)]
}

func (d draw) text() string {
	return strings.Repeat("ab"[d.IntN(2):][:1], []int{0, 0, 1, 1, 120 + d.IntN(16), 1 << 14}[d.IntN(6)])
}

func (d draw) admission() batch.Admission {
	return batch.Admission{Sender: batch.Sender{By: d.text(), Door: d.text()}, Tenant: d.text(), ID: d.text(), Request: []byte(d.text())}
}

func (d draw) reply() batch.Reply {
	return batch.Reply{Call: batch.NameCall(d.number(), d.number(), d.number(), d.text()), Body: []byte(d.text())}
}

func (d draw) vote() *batch.Vote {
	return &batch.Vote{
		Call: d.text(), Request: append([]byte(nil), d.text()...), Apart: d.IntN(2) == 0, DeadlineMs: int64(d.number()), StaleMs: int64(d.number()),
	}
}

// readAll returns the sound items, and how many were malformed.
func readAll[T any](next func() (T, batch.Status)) (sound []T, malformed int) {
	for item, status := next(); status != batch.End; item, status = next() {
		if status == batch.Sound {
			sound = append(sound, item)
		} else {
			malformed++
		}
	}
	return sound, malformed
}

func admissionsOf(items []byte) ([]batch.Admission, int) {
	r := batch.ReadAdmissions(items)
	return readAll(r.Next)
}

func repliesOf(items []byte) ([]batch.Reply, int) {
	r := batch.ReadReplies(items)
	return readAll(r.Next)
}

func pack[T, Run any](add func([]byte, *Run, T) []byte, all []T) (items []byte) {
	var run Run
	for _, one := range all {
		items = add(items, &run, one)
	}
	return items
}

func roundTrip[T, Run any](t *testing.T, make func(draw) T, add func([]byte, *Run, T) []byte, read func([]byte) ([]T, int)) {
	for seed := range uint64(300) {
		d := seeded(seed)
		var want []T
		for range 1 + d.IntN(20) {
			want = append(want, make(d))
		}
		cut := d.IntN(len(want))
		items := slices.Concat(pack(add, want[:cut]), pack(add, want[cut:]))
		if got, malformed := read(items); malformed > 0 || !reflect.DeepEqual(got, want) {
			t.Fatalf("seed %d: two joined batches read as %d sound and %d malformed items, or as others than were put in", seed, len(got), malformed)
		}
		got, malformed := read(items[:d.IntN(len(items))])
		if malformed > 1 || len(got) == len(want) || len(got) > 0 && !reflect.DeepEqual(got, want[:len(got)]) {
			t.Fatalf("seed %d: a batch that is cut short gave an item that was not whole in it", seed)
		}
	}
}

func TestAdmissionsReadAsTheyWereWritten(t *testing.T) {
	roundTrip(t, draw.admission, batch.AppendAdmission, admissionsOf)
}

func TestRepliesReadAsTheyWereWritten(t *testing.T) {
	roundTrip(t, draw.reply, batch.AppendReply, repliesOf)
}

func TestVotesReadAsTheyWereWritten(t *testing.T) {
	add := func(items []byte, _ *struct{}, vote *batch.Vote) []byte { return batch.AppendVote(items, *vote) }
	roundTrip(t, draw.vote, add, func(items []byte) ([]*batch.Vote, int) { return batch.UnpackVotes(items), 0 })
}

func TestADeadlineThatIsSetLaterGivesTheSameBytes(t *testing.T) {
	items := batch.PackVotes(&batch.Vote{Call: "c", Request: []byte("{}"), StaleMs: 5})
	item, _ := batch.CutItem(items)
	batch.SetDeadline(item, 9)
	if want := batch.PackVotes(&batch.Vote{Call: "c", Request: []byte("{}"), DeadlineMs: 9}); !bytes.Equal(items, want) {
		t.Errorf("got %q, want %q", items, want)
	}
}

func TestTheBytesAreAsDocumented(t *testing.T) {
	ann := batch.Admission{Sender: batch.Sender{By: "ann", Door: "hl7"}, Tenant: "h", ID: "o", Request: []byte("{}")}
	reply := batch.Reply{Call: batch.CallName{Stream: batch.Stream{Instance: 300, Nonce: 9}, Number: 5, Check: 7}, Body: []byte("{}")}
	for want, got := range map[string][]byte{
		"\x09\x01\x03ann\x03hl7" + strings.Repeat("\x07\x02\x01h\x01o{}", 2):                                     pack(batch.AppendAdmission, []batch.Admission{ann, ann}),
		"\x0b\x01\xac\x02\x09\x00\x00\x00\x00\x00\x00\x00" + strings.Repeat("\x08\x02\x05\x07\x00\x00\x00{}", 2): pack(batch.AppendReply, []batch.Reply{reply, reply}),
		"\x0d\x03\x09\x00\x00\x00\x00\x00\x00\x00\x01c{}":                                                        batch.PackVotes(&batch.Vote{Call: "c", Request: []byte("{}"), Apart: true, DeadlineMs: 9}),
	} {
		if string(got) != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func TestAMalformedItemGivesNobodyAnothersName(t *testing.T) {
	const ann, bob, order = "\x06\x01\x03ann\x00", "\x06\x01\x03bob\x00", "\x05\x02\x01h\x01o"
	for name, test := range map[string]struct {
		items, senders string
		malformed      int
	}{
		"no head":          {order + bob + order, "bob", 1},
		"a short order":    {ann + "\x02\x02\x09" + order, "ann", 1},
		"a short head":     {ann + order + "\x02\x01\x09" + order + bob + order, "annbob", 2},
		"a long head":      {ann + order + "\x04\x01\x00\x00x" + order, "ann", 2},
		"an unknown tag":   {ann + order + "\x06\x7f\x03bob\x00" + order, "ann", 2},
		"an empty item":    {ann + order + "\x00" + order, "ann", 2},
		"an endless item":  {ann + order + "\x7f" + bob + order, "ann", 1},
		"an endless count": {ann + order + strings.Repeat("\xff", 11) + bob + order, "ann", 1},
	} {
		sound, malformed := admissionsOf([]byte(test.items))
		senders := ""
		for _, a := range sound {
			senders += a.By
		}
		if senders != test.senders || malformed != test.malformed {
			t.Errorf("with %s, the orders are from %q, and %d items are malformed", name, senders, malformed)
		}
	}
}

// Any bytes can be read to their end, and what is sound in them can be written again.
func FuzzReaders(f *testing.F) {
	for seed := range uint64(200) {
		d := seeded(seed)
		items := slices.Concat(pack(batch.AppendAdmission, []batch.Admission{d.admission()}), pack(batch.AppendReply, []batch.Reply{d.reply()}))
		if seed%2 == 0 {
			items = batch.PackVotes(d.vote(), d.vote())
		}
		items[d.IntN(min(len(items), 20))] = byte(d.number())
		f.Add(items)
	}
	f.Fuzz(func(t *testing.T, items []byte) {
		before := bytes.Clone(items)
		admissions, _ := admissionsOf(items)
		replies, _ := repliesOf(items)
		if votes := batch.UnpackVotes(items); !reflect.DeepEqual(votes, batch.UnpackVotes(batch.PackVotes(votes...))) {
			t.Fatalf("the votes of %q do not read as they are written", before)
		}
		sameAdmissions, _ := admissionsOf(pack(batch.AppendAdmission, admissions))
		sameReplies, _ := repliesOf(pack(batch.AppendReply, replies))
		if !reflect.DeepEqual(admissions, sameAdmissions) || !reflect.DeepEqual(replies, sameReplies) || !bytes.Equal(items, before) {
			t.Fatalf("%q does not read as it is written", before)
		}
	})
}

var (
	order = batch.Admission{Sender: batch.Sender{By: "ehr-h017"}, Tenant: "h017", ID: "0123456789-123456", Request: make([]byte, 70)}
	vote  = batch.Vote{Call: "a:123456:h017:0123456789-123456:cabinet:1", Request: make([]byte, 90), DeadlineMs: 1}
	reply = batch.Reply{Call: batch.NameCall(0, 1<<63, 1<<20, "id"), Body: make([]byte, 60)}
)

// Each of these writes one item into the buffer and reads it back.
var trips = map[string]func(buffer []byte) bool{
	"admission": func(buffer []byte) bool {
		r := batch.ReadAdmissions(batch.AppendAdmission(buffer, new(batch.Sender), order))
		_, status := r.Next()
		return status == batch.Sound
	},
	"vote": func(buffer []byte) bool {
		item, _ := batch.CutItem(batch.AppendVote(buffer, vote))
		_, sound := batch.ReadVote(item)
		return sound
	},
	"reply": func(buffer []byte) bool {
		r := batch.ReadReplies(batch.AppendReply(buffer, new(batch.Stream), reply))
		_, status := r.Next()
		return status == batch.Sound
	},
}

func TestNothingIsAllocated(t *testing.T) {
	buffer := make([]byte, 0, 1024)
	for name, trip := range trips {
		if allocations := testing.AllocsPerRun(10, func() { trip(buffer) }); allocations > 0 || !trip(buffer) {
			t.Errorf("one %s takes %v allocations, or is not read back", name, allocations)
		}
	}
}

func BenchmarkWriteAndRead(b *testing.B) {
	buffer := make([]byte, 0, 1024)
	for name, trip := range trips {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				trip(buffer)
			}
		})
	}
}
