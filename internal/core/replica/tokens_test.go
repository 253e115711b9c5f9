package replica_test

import (
	"errors"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
)

func revocationOfWard() *replica.Request {
	ward := &wire.Token{Name: "ward", Sha256: []byte{1}, Revoked: &wire.Signoff{}}
	act := &wire.Act{Id: 1, Kind: &wire.Act_MergeTokens{MergeTokens: &wire.Tokens{Tokens: []*wire.Token{ward}}}}
	return &replica.Request{Command: &wire.Command{Kind: &wire.Command_Act{Act: act}}}
}

func TestAReadThatFollowsARevocationInTheLogIsRefused(t *testing.T) {
	c := newCell(t)
	read := false
	c.replicas[1].Submit(revocationOfWard())
	// The replica has applied no revocation yet, so its front door would let this in.
	for _, reader := range []string{"ward", "other"} {
		c.replicas[1].Submit(&replica.Request{By: reader, Read: func(*engine.Engine, uint64) bool {
			if read = true; reader == "ward" {
				t.Error("a revoked token read the cell")
			}
			return true
		}})
	}
	if c.run(time.Second); !read {
		t.Error("a good token read nothing")
	}
}

func TestARevocationThatNobodyKnowsToBeCommittedBarsAVouch(t *testing.T) {
	c, off := newCell(t), errors.New("it has lost power")
	c.stopped[4], c.stopped[5] = off, off
	c.run(2 * time.Second)
	c.replicas[1].Submit(revocationOfWard())
	c.run(time.Second)
	c.now = 0
	for id := 1; id <= replica.Size; id++ {
		config := c.replicas[id].Config
		config.Incarnation += replica.Size
		rebooted, err := replica.New(config, replica.Saved{Head: c.heads[id], Entries: c.written[id], Disk: enginetest.Disk{}})
		if err != nil {
			t.Fatal(err)
		}
		c.replicas[id], c.stopped[id] = rebooted, off
	}
	wantVouch := func(id int, by string, want error) {
		t.Helper()
		if err := c.replicas[id].VouchAs(by, replica.Word{}); err != want || c.replicas[id].Status().Trusted != (want == nil) {
			t.Errorf("%s vouched for replica %d, and got %v in place of %v", by, id, err, want)
		}
	}

	c.stopped[4], c.stopped[5] = nil, nil
	c.run(time.Second)
	wantVouch(5, "ward", replica.ErrTooFewPeers)

	c.stopped[3] = nil
	wantVouch(3, "ward", replica.ErrBarred)
	c.run(time.Second)
	for id := 3; id <= replica.Size; id++ {
		wantVouch(id, "ward", replica.ErrBarred)
		wantVouch(id, "operator", nil)
	}
}
