package engine_test

import (
	"slices"
	"testing"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/core/wire/batch"
)

// loseBatch begins a new epoch, and voids the newest call, which is asked about alone.
// It returns the orders whose questions then go apart.
func loseBatch(t *testing.T, c *et.Cell, ids []string) (apart []string) {
	t.Helper()
	newest, rest := ids[len(ids)-1], ids[:len(ids)-1]
	c.Open("cabinet", et.Ordered|et.Settle)
	if !c.Epoch("cabinet").Stream()[0].Apart {
		t.Fatal("the newest call's answer may have stopped the last connection, and is asked for with the calls")
	}
	c.WantSent("cabinet", "settle "+newest)
	c.Reply("cabinet", newest, et.Void)
	for _, id := range rest {
		isApart := func(vote *batch.Vote) bool { return vote.Apart && vote.Call == c.Call("cabinet", id, 1) }
		if slices.ContainsFunc(c.Epoch("cabinet").Stream(), isApart) {
			apart = append(apart, id)
		}
	}
	c.WantSent("cabinet", questionsNewestFirst(rest)...)
	return apart
}

// Questions that go apart have a connection each, so they pass each other, and a late call can overtake a void one.
func TestQuestionsThatAreAskedTogetherAgainKeepToOneConnection(t *testing.T) {
	c, ids := longLaneInDoubt(t, "cabinet")
	if apart := loseBatch(t, c, ids[:19]); len(apart) > 0 {
		t.Errorf("the questions about %v go apart", apart)
	}
}

// One of its answers may be a line that never ends, and must not silence connection after connection.
func TestABatchThatIsLostThreeTimesGoesApart(t *testing.T) {
	c, ids := longLaneInDoubt(t, "cabinet")
	for lost, want := range []int{0, 0, 16, 15} {
		if apart := loseBatch(t, c, ids[:19-lost]); len(apart) != want {
			t.Fatalf("in repeat %d the questions about %v go apart, want %d of them", lost+1, apart, want)
		}
	}
}

func TestACallWithABadReplyIsAskedApartFromItsBatch(t *testing.T) {
	c, ids := longLaneInDoubt(t, "cabinet")
	c.Commit(&wire.Command{Kind: &wire.Command_BadReply{BadReply: &wire.BadReply{Call: c.Call("cabinet", "o0", 1)}}})
	c.TimeOut()
	if apart := loseBatch(t, c, ids[:19]); !slices.Equal(apart, []string{"o0"}) {
		t.Errorf("the questions about %v go apart, want only that about o0", apart)
	}
}
