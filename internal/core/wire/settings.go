package wire

import "google.golang.org/protobuf/proto"

// WithAgreed returns a copy that has that text.
func (s *Settings) WithAgreed(text string) *Settings {
	s = proto.CloneOf(s)
	s.Agreed = text
	return s
}
