package transport

import (
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/setup/keys"
)

// Every connection carries revocations, in frames of their own: each end sends all that
// it knows at the start, and again when it learns more. Every read and write first makes
// sure that the other end's key is still good. Both ends send heartbeats, so within one
// of those a revocation has reached every neighbour, and has cut the connections that
// it concerns.

// keyNewsFlag, in a frame's header, says that the frame is a wire.KeyNews.
const keyNewsFlag = 1 << 31

type keyState struct {
	identity *keys.Identity
	// checked is the last view under which the other end's key was good.
	checked atomic.Pointer[keys.View]
	// refused keeps a cut from being logged at every write until the connection ends.
	refused sync.Once
	// told is the last view that was sent. It belongs to the sender.
	told *keys.View
	// heard is the other end's latest news, or nil. It belongs to the reader.
	heard *wire.KeyNews
}

// checkKey costs two atomic loads, unless this node has learnt something.
func (c *Conn) checkKey() error {
	view := c.keys.identity.View()
	if view == c.keys.checked.Load() {
		return nil
	}
	if err := view.Check(c.conn.ConnectionState()); err != nil {
		c.keys.refused.Do(func() { slog.Warn("cut a connection", "name", c.Name, "address", c.conn.RemoteAddr(), "why", err) })
		return err
	}
	c.keys.checked.Store(view)
	return nil
}

// appendKeyNews adds a frame of news, if there is any that the other end has not been sent.
func (c *Conn) appendKeyNews(buffer []byte) []byte {
	view := c.keys.identity.View()
	if view == c.keys.told {
		return buffer
	}
	c.keys.told = view
	return appendFrame(buffer, view.News(), keyNewsFlag)
}

func (c *Conn) takeKeyNews(frame []byte) error {
	news := &wire.KeyNews{}
	if err := news.UnmarshalVT(frame); err != nil {
		return err
	}
	c.keys.heard = news
	return c.keys.identity.Learn(news.Revocations)
}

// Holding returns what the named node last said of its own key, or nil if there is no
// connection to it.
func (l Links) Holding(name string) *wire.Holding {
	if link := l[name]; link != nil && link.keys.heard.GetHolding().GetNode() == name {
		return link.keys.heard.Holding
	}
	return nil
}

// briefers is how many replicas a node hears from before it believes any. A node can do
// nothing with fewer anyway, since a majority of a cell is three.
const briefers = 2

// A Briefing keeps a node that has just started from believing a revoked key. The node
// may have been down during the revocation, or have lost its disk, and the thief may be
// the first to call. So it ignores every replica until two have told it what they know.
// If one of those is the thief, the other is not.
type Briefing struct{ by []string }

// Hear is called with each message from a replica, and reports whether to believe it.
func (b *Briefing) Hear(conn *Conn) bool {
	if !b.Done() && conn.keys.heard != nil && !slices.Contains(b.by, conn.Name) {
		b.by = append(b.by, conn.Name)
	}
	return b.Done()
}

// Done reports whether enough replicas have been heard.
func (b *Briefing) Done() bool { return len(b.by) >= briefers }
