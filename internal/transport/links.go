package transport

import "unidose/internal/loop"

// Links is the current connection to each node, by name. It belongs to a loop.
type Links map[string]*Conn

// Send drops the message if there is no connection.
func (l Links) Send(name string, message Message) {
	if conn := l[name]; conn != nil {
		conn.Send(message)
	}
}

// Attend makes conn the link to its node, and reads it until it breaks or a newer
// one takes its place. It calls deliver and lost on the loop, and never delivers
// from an older connection after a newer one.
func Attend[M any, P interface {
	*M
	Message
}](on *loop.Loop, links Links, conn *Conn, deliver func(P), lost func()) {
	on.Post(func() {
		if old := links[conn.Name]; old != nil {
			old.Close()
			lost()
		}
		links[conn.Name] = conn
	})
	for {
		message := P(new(M))
		if conn.Receive(message) != nil {
			break
		}
		on.Queue(func() {
			if links[conn.Name] == conn {
				deliver(message)
			}
		})
		if !conn.hasMessage() {
			on.Turn()
		}
	}
	on.Post(func() {
		if links[conn.Name] == conn {
			delete(links, conn.Name)
			lost()
		}
	})
}
