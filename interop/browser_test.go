//go:build interop

package interop

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// A scene is what a person does in the console, as a file of testdata has it. At each of its cues
// it waits for the test to do something to the cell.
type scene struct {
	file, name string
	cues       map[string]func()
}

// browse plays a scene at the first replica's console.
func (s *cell) browse(t *testing.T, scene scene, tokens ...string) {
	t.Helper()
	chromium, err := exec.LookPath("chromium")
	must(t, err)
	var stderr strings.Builder
	browser := exec.CommandContext(patient(t), "node", append([]string{filepath.Join("testdata", scene.file), scene.name, chromium, s.replicas()[0].URL()}, tokens...)...)
	browser.Env, browser.Stderr = append(os.Environ(), "NODE_PATH="+filepath.Join(tools, "node_modules")), &stderr
	done, err := browser.StdinPipe()
	must(t, err)
	asked, err := browser.StdoutPipe()
	must(t, err)
	must(t, browser.Start())
	for cues := bufio.NewScanner(asked); cues.Scan(); fmt.Fprintln(done) {
		scene.cues[cues.Text()]()
	}
	if err := browser.Wait(); err != nil {
		t.Fatalf("%v\n%s", err, &stderr)
	}
}
