package dump

import (
	"encoding/gob"
	"fmt"
	"io"
)

// A stream is a Head, the pieces, and then a piece of no kind. With that the replica stands by what it has sent.

// A Writer makes a stream.
type Writer struct{ to *gob.Encoder }

// NewWriter begins a stream.
func NewWriter(w io.Writer, head Head) (Writer, error) {
	to := gob.NewEncoder(w)
	return Writer{to}, to.Encode(head)
}

// Send adds a piece.
func (w Writer) Send(piece Piece) error { return w.to.Encode(piece) }

// End says that the dump is whole and true.
func (w Writer) End() error { return w.Send(Piece{}) }

// Read gives begin a stream's head, and then take each piece to keep. It fails unless the stream was ended.
func Read(r io.Reader, begin func(Head) error, take func(Piece) error) error {
	from := gob.NewDecoder(r)
	var head Head
	if err := from.Decode(&head); err != nil {
		return fmt.Errorf("the replica broke off: %w", err)
	}
	err := begin(head)
	for err == nil {
		var piece Piece
		if err := from.Decode(&piece); err != nil {
			return fmt.Errorf("the replica broke off: %w", err)
		}
		if piece.Kind == "" {
			break
		}
		err = take(piece)
	}
	return err
}
