package standin

import (
	"bufio"
	"context"
)

// lineAsker is a caller in the contract's protocol.
type lineAsker struct{ *connection }

func (c lineAsker) answer(a Answer) { c.send(append(encode(a), '\n')) }

func (s *server) readLines(ctx context.Context, from *connection) error {
	reader := bufio.NewReaderSize(from.socket, maxMessageBytes)
	for {
		line, err := reader.ReadSlice('\n')
		if err != nil {
			return err
		}
		message, err := ParseMessage(line)
		if err != nil {
			return err
		}
		if err := s.receive(ctx, lineAsker{from}, message); err != nil {
			return err
		}
	}
}
