package transport

import (
	"log/slog"
	"time"

	"larchfield.example/unidose/internal/node/loop"
	"larchfield.example/unidose/internal/setup/keys"
)

// Links is the current connection to each node, by name. It belongs to a loop.
type Links map[string]*link

type link struct {
	*Conn
	end func()
	// rivalled says that a connection with an older key has been turned away for it.
	rivalled bool
}

// outranks is true if two machines have the node's name, and the link is to the one that was given it later.
func (l *link) outranks(conn *Conn) bool {
	if l == nil || keys.PeerGeneration(l.conn.ConnectionState()) <= keys.PeerGeneration(conn.conn.ConnectionState()) {
		return false
	}
	if !l.rivalled {
		slog.Warn("ignoring a second machine with this name, whose key is older: stop it", "name", conn.Name, "address", conn.conn.RemoteAddr())
	}
	l.rivalled = true
	return true
}

// Send never waits, and drops the message if there is no connection.
func (l Links) Send(name string, message Message) {
	if link := l[name]; link != nil {
		link.Send(message)
	}
}

// Attend gives conn to the loop as the link to its node, and returns once it has
// broken or a newer one has taken its place. The loop calls deliver and lost, and
// never delivers from an older connection after a newer one. An older key takes no link from a newer.
func Attend[M any, P interface {
	*M
	Message
}](on *loop.Loop, links Links, conn *Conn, deliver func(P), lost func()) {
	ended := make(chan struct{})
	end := func() {
		conn.socket.adopted.Close()
		delete(links, conn.Name)
		lost()
		close(ended)
	}
	watch := on.Stalls.WatchLink(conn.Name, time.Now())
	read := func() {
		watch.Heard(time.Now())
		frame, err := conn.nextFrame()
		for ; err == nil; frame, err = conn.nextFrame() {
			message := P(new(M))
			if err = message.UnmarshalVT(frame); err != nil {
				break
			}
			deliver(message)
		}
		if err != loop.ErrDrained {
			end()
		}
	}
	on.Post(func() {
		if links[conn.Name].outranks(conn) || conn.socket.giveTo(on, read) != nil {
			close(ended)
			return
		}
		if old := links[conn.Name]; old != nil {
			old.end()
		}
		links[conn.Name] = &link{Conn: conn, end: end}
		conn.sendFrames(conn.appendKeyNews(nil))
		read() // The handshake may have read beyond its end.
	})
	select {
	case <-ended:
	case <-on.Stopped():
	}
}
