package replicad

import (
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/cespare/xxhash/v2"

	"larchfield.example/unidose/internal/core/engine"
)

// changeOfBuild is the way out whenever a build can't take over from the one before.
const changeOfBuild = "Start the replicas on the previous build, let the tasks in flight finish, " +
	"stop all the replicas with SIGTERM, and then start this build."

// advise adds what to do to an error that comes from a change of build.
func advise(err error) error {
	if errors.Is(err, engine.ErrDecidedDifferently) {
		return fmt.Errorf("%w. The disk is unharmed. %s", err, changeOfBuild)
	}
	return err
}

func buildName(build uint64) string { return fmt.Sprintf("%016x", build) }

// thisBuild hashes the running executable. A version number would rest on an author
// remembering to raise it.
func thisBuild() (uint64, error) {
	// On Linux this is the running file even if an upgrade has since replaced it.
	file, err := os.Open("/proc/self/exe")
	if err != nil {
		path, _ := os.Executable() // Open reports a missing path.
		file, err = os.Open(path)
	}
	if err != nil {
		return 0, fmt.Errorf("finding this build's executable: %w", err)
	}
	defer file.Close()
	hash := xxhash.New()
	if _, err := io.Copy(hash, file); err != nil {
		return 0, fmt.Errorf("reading this build's executable: %w", err)
	}
	return hash.Sum64(), nil
}
