package replicad

import (
	"testing"

	"larchfield.example/unidose/internal/core/wire"
)

func TestAnUncleanDiskIsGivenUpOnlyToThreePeersThatHaveAllOfIt(t *testing.T) {
	silent, unclean := &wire.Upgraded{}, &wire.Upgraded{Unclean: true}
	behind, level := &wire.Upgraded{Applied: 99}, &wire.Upgraded{Applied: 100}
	for name, c := range map[string]struct {
		answers           []*wire.Upgraded
		covered, hopeless bool
	}{
		"three have it":             {[]*wire.Upgraded{level, level, level, unclean}, true, false},
		"one of the three has it":   {[]*wire.Upgraded{behind, level, behind, silent}, true, false},
		"four are from older stops": {[]*wire.Upgraded{behind, behind, behind, behind}, false, false},
		"only two have converted":   {[]*wire.Upgraded{level, level, silent, unclean}, false, false},
		"three can't convert":       {[]*wire.Upgraded{level, level, unclean, unclean}, false, true},
	} {
		if covered, hopeless := judgeUpgrade(c.answers, 100); covered != c.covered || hopeless != c.hopeless {
			t.Errorf("%s: covered is %v, and hopeless %v", name, covered, hopeless)
		}
	}
}
