package chaos

import (
	"errors"
	"os"
	"path/filepath"
	"slices"

	"larchfield.example/unidose/internal/setup/config"
)

// otherBuild is an executable with the same rules as Binary, and another hash.
func (r *Rig) otherBuild() string { return filepath.Join(r.Deployment.Dir, "other-build") }

func (r *Rig) writeOtherBuild() error {
	executable, err := os.ReadFile(r.Binary)
	if err != nil {
		return err
	}
	return os.WriteFile(r.otherBuild(), append(executable, 0), 0o700)
}

// enoughToChangeTheBuild is just enough of the replicas that run a cell's majority build to
// give the other build the majority. So the cell is left in the middle of a rolling upgrade,
// and every later fault meets two builds. The last two replicas of a build never move,
// since a cell rightly halts if its newest entries are of a build that nobody runs.
func enoughToChangeTheBuild(s *strike) []*node {
	const minority = config.CellSize / 2
	cell := aCell(s)
	majority := slices.DeleteFunc(slices.Clone(cell), func(n *node) bool { return n.onOtherBuild })
	if len(majority) <= minority {
		majority = slices.DeleteFunc(cell, func(n *node) bool { return !n.onOtherBuild })
	}
	return majority[:len(majority)-minority]
}

// changeBuild restarts the targets one at a time, each on the build that its claim gave it.
func changeBuild(s *strike) error {
	for _, n := range s.targets {
		binary := s.Binary
		if n.onOtherBuild {
			binary = s.otherBuild()
		}
		end := oneOf(s.random, s.Cluster.Stop, s.Cluster.Stop, s.Cluster.Kill)
		if err := errors.Join(end(n.Name), s.Cluster.Install(n.Name, binary), s.start(n.Name)); err != nil {
			return err
		}
		s.hold()
	}
	return nil
}
