package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/spf13/cobra"
)

const unidosePackage = "larchfield.example/unidose/cmd/unidose"

// findUnidose returns the binary that runs the nodes. It prefers a fresh build to one
// that lies nearby, so that nobody measures yesterday's code by mistake.
func findUnidose(cmd *cobra.Command) (path string, err error) {
	switch path = os.Getenv("UNIDOSE"); {
	case path != "":
		path, err = filepath.Abs(path)
	case exec.CommandContext(cmd.Context(), "go", "list", unidosePackage).Run() == nil:
		fmt.Fprintln(cmd.ErrOrStderr(), "building unidose from this source tree")
		return buildUnidose(cmd.Context())
	default:
		path, err = os.Executable()
		path = filepath.Join(filepath.Dir(path), "unidose")
	}
	if err != nil {
		return "", err
	}
	if _, err := os.Stat(path); err != nil {
		return "", fmt.Errorf("there is no unidose to run: work inside its source tree, or set $UNIDOSE: %w", err)
	}
	fmt.Fprintln(cmd.ErrOrStderr(), "using", path)
	return path, nil
}

// buildUnidose builds into a folder that is removed when the command ends.
func buildUnidose(ctx context.Context) (string, error) {
	folder, err := os.MkdirTemp("", "unidose-build-")
	if err != nil {
		return "", err
	}
	cobra.OnFinalize(func() { os.RemoveAll(folder) })
	path := filepath.Join(folder, "unidose")
	if output, err := exec.CommandContext(ctx, "go", "build", "-o", path, unidosePackage).CombinedOutput(); err != nil {
		return "", fmt.Errorf("building unidose: %w\n%s", err, output)
	}
	return path, nil
}
