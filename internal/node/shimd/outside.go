package shimd

import (
	"context"
	"log/slog"

	"larchfield.example/unidose/internal/core/shim"
	"larchfield.example/unidose/internal/node/connector"
)

// callOutside carries out the effects on the outside systems.
func (n *node) callOutside(effects *shim.Effects) {
	forward(effects.Forward, n.connections)
	for _, calls := range effects.Forward {
		for _, vote := range calls.Votes {
			if !vote.Challenge {
				n.forwarded++
			}
		}
	}
	for _, number := range effects.Retire {
		if connection := n.connections[number]; connection != nil {
			connection.Retire()
		}
	}
	for _, number := range effects.HangUp {
		n.hangUp(number)
	}
	for _, question := range effects.Recall {
		n.endAsk(question)
	}
	for _, question := range effects.Ask {
		ctx, recall := context.WithCancel(n.ctx)
		n.recalls[question] = recall
		go n.ask(ctx, n.instances[question.Instance].connector, question, n.core.Wording(question))
	}
	for _, dial := range effects.Dial {
		go n.connect(n.instances[dial.Instance], dial.Connection)
	}
}

// endAsk closes the question's socket, unless it has ended.
func (n *node) endAsk(question shim.Question) {
	if recall := n.recalls[question]; recall != nil {
		recall()
		delete(n.recalls, question)
	}
}

func (n *node) hangUp(number uint64) {
	if connection := n.connections[number]; connection != nil {
		connection.Close()
		delete(n.connections, number)
	}
}

// connect makes one connection. It reads that to its end, unless the loop can.
func (n *node) connect(in *instance, number uint64) {
	connection, err := in.connector.Dial(n.ctx)
	if pollable, can := connection.(connector.Pollable); can {
		n.loop.Post(func() { n.poll(in, number, pollable) })
		return
	}
	if err == nil {
		defer context.AfterFunc(n.ctx, connection.Close)()
		defer connection.Close()
		n.loop.Post(func() { n.connected(in, number, connection) })
		err = n.receive(number, connection)
	}
	n.loop.Post(func() { n.disconnected(in, number, err) })
}

// receive gives the core all that comes on a connection, and returns what ended it.
func (n *node) receive(number uint64, connection connector.Connection) error {
	for {
		reply, err := connection.Receive()
		if err == nil {
			heard := n.hear(number, reply)
			n.loop.Do(func() { n.take(heard) })
		} else if take := n.readOddity(number, err); take != nil {
			n.loop.Call(take) // To wait for the loop keeps a stream of garbage from filling its queue.
		} else {
			return err
		}
	}
}

func (n *node) connected(in *instance, number uint64, connection connector.Connection) {
	if system := in.connector.System; in.unreachable || number == 1 {
		slog.Info("connected to the outside system", "system", system.Label(), "address", system.Address)
	}
	n.connections[number], in.unreachable = connection, false
	n.core.Connected(number)
}

func (n *node) disconnected(in *instance, number uint64, why error) {
	n.hangUp(number)
	// The end of a connection that has been replaced is no news.
	if needed, system := n.core.Disconnected(number), in.connector.System; needed && !in.unreachable {
		slog.Warn("lost a connection to the outside system", "system", system.Label(), "address", system.Address, "error", why)
		in.unreachable = true
	}
}
