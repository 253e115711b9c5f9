package store

import "larchfield.example/unidose/internal/setup/charter"

func (s *Store) readCharter() (held bool, err error) {
	s.hasCharterFile, err = charter.Held(s.Dir, s.Deployment, s.Name)
	return s.hasCharterFile, err
}

// dropCharterFile follows a write of the log, whose head carries the charter from then on. The file
// could outlive the log, and a cell whose logs were all lost would then pass for new.
func (s *Store) dropCharterFile() error {
	if !s.hasCharterFile {
		return nil
	}
	s.hasCharterFile = false
	return charter.Spend(s.Dir)
}
