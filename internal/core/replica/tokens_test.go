package replica_test

import (
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/engine"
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
