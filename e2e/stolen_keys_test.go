package e2e

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"larchfield.example/unidose/client"
	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/lab/history"
	"larchfield.example/unidose/internal/node/transport"
	"larchfield.example/unidose/internal/setup/keys"
)

// A thief has a copy of the key that one node holds now.
type thief struct {
	*cell
	name     string
	identity *keys.Identity
}

func (c *cell) steal(name string) *thief {
	loot := c.t.TempDir()
	must(c.t, os.CopyFS(filepath.Join(loot, "keys"), os.DirFS(filepath.Join(c.folderOf(name), "keys"))))
	identity, err := keys.Load(loot, name)
	must(c.t, err)
	return &thief{c, name, identity}
}

// dial succeeds even with a key that will be refused: in TLS 1.3 a client learns of the
// verdict on its certificate only when it reads.
func (th *thief) dial(replica string) (conn *transport.Conn) {
	eventually(th.t, func() (err error) {
		conn, err = transport.Dial(th.t.Context(), th.identity, replica, th.member(replica).Peer, transport.Messages)
		return err
	})
	th.t.Cleanup(conn.Close)
	return conn
}

// tell sends one message, and reports whether the replica spoke to the thief.
func (th *thief) tell(replica string, message, answer transport.Message) (admitted bool) {
	conn := th.dial(replica)
	defer conn.Close()
	conn.Send(message)
	return conn.Receive(answer) == nil
}

// hold keeps a connection alive, with heartbeats that say nothing, until the other end cuts it.
func hold(conn *transport.Conn) {
	var ended atomic.Bool
	defer ended.Store(true)
	go func() {
		for ; !ended.Load(); time.Sleep(50 * time.Millisecond) {
			conn.Send(&wire.Reply{})
		}
	}()
	for conn.Receive(&unread{}) == nil {
	}
}

// unread takes any message.
type unread struct{ wire.Reply }

func (*unread) UnmarshalVT([]byte) error { return nil }

// holdCall places an order whose call to that system stays out, since the system is
// paused, and returns the call's id. The call is in doubt as soon as its reply is unusually
// late, and a report on it would be believed then as well as before.
func (c *cell) holdCall(order history.Request, system string) (call string) {
	must(c.t, c.Pause("standin-"+system))
	eventually(c.t, func() error {
		got := c.caller.put("a1", order, "Prefer", "wait=1")
		if got.status != http.StatusAccepted {
			return fmt.Errorf("%s is not waiting: %v", order.OrderID, got)
		}
		record := got.record()
		number := record.Position
		if system == "formulary" {
			number = record.Admission
		}
		call = fmt.Sprintf("a:%d:%s:%s:%s:1", number, order.Hospital, order.OrderID, system)
		if _, passed := record.Replies["formulary"]; system == "cabinet" && !passed {
			return errors.New("the order has not reached the cabinet")
		}
		return nil
	})
	return call
}

// reply is a report in the name of the shim that has the call.
func reply(call, body string) []*wire.Section {
	_, _, system := callid.Parse(call)
	return wire.SectionsOf(&wire.Command{Kind: &wire.Command_Reply{Reply: &wire.Reply{Call: call, Body: []byte(body), Shim: "shim-" + system}}})
}

func TestARevokedShimKeyCannotReportOnALiveCall(t *testing.T) {
	c := startCell(t)
	traffic, thief := c.play(), c.steal("shim-cabinet")
	c.unidose("keys", c.deployment.Dir, "shim-cabinet", "--revoke", "--why", "its key was stolen")
	traffic.awaitAcknowledged()
	traffic.finish()

	// A void would have the real shim release the dose again. A false reply would have the
	// nurse told that the drawer stayed shut.
	voided := newOrder("voided", "p1", "d0001", 1)
	belied := newOrder("belied", "p2", "d0002", 1)
	lies := &wire.FromShim{Reports: []*wire.Report{
		{Id: 1, Sections: reply(c.holdCall(voided, "cabinet"), "")},
		{Id: 2, Sections: reply(c.holdCall(belied, "cabinet"), `{"ref":"forged","released":false,"remaining":0}`)},
	}}
	for _, name := range replicas {
		if thief.tell(name, lies, &wire.ToShim{}) {
			t.Errorf("%s spoke to the thief", name)
		}
	}
	// Had a lie been believed, its call would have ended.
	eventually(t, func() error {
		doubts := c.unidose("doubts", c.deployment.Dir, "--system", "cabinet", "--json")
		for _, lie := range lies.Reports {
			if call := wire.CommandsOf(lie.Sections)[0].GetReply().Call; !strings.Contains(doubts, call) {
				return fmt.Errorf("%s is not among the doubts: %s", call, doubts)
			}
		}
		return nil
	})
	must(t, c.Resume("standin-cabinet"))

	for _, order := range []history.Request{voided, belied} {
		if got := c.caller.place("a1", order); got.record().State != client.Dispensed {
			t.Errorf("want it dispensed, got %v", got)
		}
	}
	if acts := c.unidose("acts", c.deployment.Dir); !strings.Contains(acts, "revoke_keys") || !strings.Contains(acts, "its key was stolen") {
		t.Errorf("the log should record the revocation:\n%s", acts)
	}
	c.auditAllAcknowledged() // A second release would be found here.
}

// The nodes are on hosts and get no new files, so only the log can tell them.
func TestARevokedReplicaKeyIsCutOffAndCannotForgeAReply(t *testing.T) {
	c := startCell(t, onHosts)
	const stolen, id = "a5", 5
	honest, traffic, thief := without(replicas, stolen), c.play(), c.steal(stolen)
	c.kill(stolen)
	c.awaitServing()

	// The thief takes the replica's place: it answers its peers, the shims and the operator.
	var open, ever, tokens atomic.Int32
	listener, err := net.Listen("tcp", c.member(stolen).Peer)
	must(t, err)
	go transport.Serve(t.Context(), listener, thief.identity, func(conn *transport.Conn) {
		ever.Add(1)
		open.Add(1)
		defer open.Add(-1)
		hold(conn)
	})
	awaitOpen := func(want int32) {
		t.Helper()
		eventually(t, func() error {
			if got := open.Load(); got != want {
				return fmt.Errorf("the thief has %d connections, want %d", got, want)
			}
			return nil
		})
	}
	awaitOpen(8) // Four replicas and four shims.
	traffic.finish()
	api, err := tls.Listen("tcp", c.member(stolen).API, thief.identity.Serving())
	must(t, err)
	go http.Serve(api, http.HandlerFunc(func(http.ResponseWriter, *http.Request) { tokens.Add(1) }))

	c.unidose("keys", c.deployment.Dir, stolen, "--revoke", "--why", "its machine was stolen")
	awaitOpen(0)
	before := ever.Load()
	if status, _ := c.outputOf("status"); tokens.Load() > 0 || !strings.Contains(status, "revoked") {
		t.Errorf("the operator sent the thief %d requests, and the status is:\n%s", tokens.Load(), status)
	}

	overdose := newOrder("overdose", "p1", "d0001", 1000)
	forged := `{"ref":"forged","listed":true,"max_daily":100000,"interacts":[],"controlled":false,"price_cents":0}`
	lie := &wire.PeerMessage{Incarnation: 1, Proposals: []*wire.Proposal{
		{Replica: id, Incarnation: 1, Seq: 1 << 30, Sections: reply(c.holdCall(overdose, "formulary"), forged)},
	}}
	for _, name := range honest {
		if thief.tell(name, lie, &wire.PeerMessage{}) {
			t.Errorf("%s spoke to the thief", name)
		}
	}
	must(t, c.Resume("standin-formulary"))
	if got := c.caller.place("a1", overdose); got.record().Reason != "dose_limit" {
		t.Errorf("want it rejected, got %v", got)
	}

	// A replica remembers in its checkpoint, and a shim in a file. Traffic gives time for both.
	traffic = c.play()
	traffic.awaitAcknowledged()
	traffic.finish()
	must(t, c.Stop("shim-cabinet"))
	must(t, c.Stop("a2"))
	c.restart("shim-cabinet", "a2")
	c.awaitServing()
	if again := ever.Load() - before; again > 0 {
		t.Errorf("the thief got %d new connections", again)
	}

	thief.cannotGetInThroughAWipedReplica("a1", id)
	must(t, errors.Join(listener.Close(), api.Close()))
	c.deliver(stolen)
	c.restart(stolen)
	c.awaitServing()
	c.auditAllAcknowledged()
}

// A replica with an empty disk and an old bundle knows of no revocation, and here the
// thief reaches it before anybody else does.
func (th *thief) cannotGetInThroughAWipedReplica(victim string, id uint64) {
	const term = 1000
	others := without(without(replicas, victim), th.name)
	th.kill(victim)
	must(th.t, os.RemoveAll(filepath.Join(th.folderOf(victim), "data")))
	silenced := append([]string{"shim-formulary", "shim-cabinet", "shim-billing", "shim-register"}, others...)
	for _, name := range silenced {
		must(th.t, th.Pause(name))
	}
	th.restart(victim)

	heartbeat, err := proto.Marshal(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: &id, To: new(uint64(1)), Term: new(uint64(term))})
	must(th.t, err)
	// The victim's own connection to the thief may take this one's place, so say it often.
	for range 5 {
		eventually(th.t, func() error {
			if !th.tell(victim, &wire.PeerMessage{Incarnation: 1, Raft: [][]byte{heartbeat}}, &wire.PeerMessage{}) {
				return errors.New("the wiped replica should not yet know of the revocation")
			}
			return nil
		})
	}
	for _, name := range silenced {
		must(th.t, th.Resume(name))
	}
	th.awaitServing()
	if log := th.log(victim); strings.Contains(log, fmt.Sprint("term=", term)) {
		th.t.Errorf("%s followed the thief", victim)
	}
	if th.tell(victim, &wire.PeerMessage{}, &wire.PeerMessage{}) {
		th.t.Errorf("%s still speaks to the thief", victim)
	}
}
