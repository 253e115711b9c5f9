package wire

import "google.golang.org/protobuf/proto"

// WithAgreed returns a copy that has that text.
func (s *Settings) WithAgreed(text string) *Settings {
	s = proto.CloneOf(s)
	s.Agreed = text
	return s
}

// For returns as much of the settings as a cell that has those can take. Until it is raised, it may have no agreed text.
func (s *Settings) For(cell *Settings) *Settings {
	if cell.GetAgreed() == "" {
		return s.WithAgreed("")
	}
	return s
}
