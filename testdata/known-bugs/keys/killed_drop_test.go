// Copy to: internal/setup/keys

package keys

import (
	"bytes"
	"errors"
	"os"
	"testing"
)

// The first drop is killed between its two writes, or in the control before both.
func TestADropThatIsRunAgainErasesTheOldKey(t *testing.T) {
	for name, wroteRoots := range map[string]bool{"control": false, "between": true} {
		t.Run(name, func(t *testing.T) {
			check := func(err error) {
				t.Helper()
				if err != nil {
					t.Fatal(err)
				}
			}
			dir := t.TempDir()
			first, err := NewAuthority(dir)
			check(err)
			check(errors.Join(first.Add(), first.Switch()))
			if wroteRoots {
				check(writeRoots(dir, first.signers[0].Leaf))
			}
			second, err := LoadAuthority(dir)
			check(err)
			refusal := second.Drop()
			text, err := os.ReadFile(CAKeyFile(dir))
			check(err)
			if kept := bytes.Count(text, []byte("-----BEGIN")); kept != 1 {
				t.Errorf("%d keys are kept, and the second drop said: %v", kept, refusal)
			}
		})
	}
}
