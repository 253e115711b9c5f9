package console

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"larchfield.example/unidose/internal/node/health"
	"larchfield.example/unidose/pharmacy"
)

// browser has just enough of a document to run the page's scripts. It is given the answer at each path,
// and prints the words of one part of the page once the scripts have nothing left to wait for.
const browser = `
const words = (part) => (typeof part === 'string' ? part : part.childNodes.map(words).join(''));
const element = () => new Proxy({
  value: '', childNodes: [], children: [], classList: { toggle() {} }, style: {}, get innerHTML() { return words(this); },
  append(...parts) { this.childNodes.push(...parts); }, replaceChildren(...parts) { this.childNodes = parts; },
}, { get: (it, name) => (name in it ? it[name] : () => {}) });
const [found, hash, part, answers] = [{}, process.argv[2], process.argv[3], JSON.parse(process.argv[4])];
Map.groupBy ??= () => new Map();
Object.assign(globalThis, {
  document: { querySelector: (selector) => found[selector] ??= element(), createElement: element, createElementNS: element },
  sessionStorage: { getItem: () => 'token' }, location: { hash }, addEventListener() {},
  fetch: async (path) => ({ status: answers[path]?.status ?? (answers[path] ? 200 : 503), json: async () => answers[path] ?? {} }),
});
await import('./main.js');
if (answers.later) { // These are given at the page's next poll, whose timer was set before this one.
  await new Promise(setImmediate);
  Object.assign(answers, answers.later);
  await new Promise((resolve) => setTimeout(resolve, 1000));
}
setImmediate(() => { console.log(words(found[part])); process.exit(); });
`

// pageFor returns the words in one part of the pharmacy's page at that hash. A path with no answer gets 503.
func pageFor(t *testing.T, hash, part string, answers map[string]any) string {
	// The variable CI forbids this skip. e2e/fsync_linux_test.go says why and when to set it.
	if _, err := exec.LookPath("node"); err != nil && os.Getenv("CI") == "" {
		t.Skip("it needs node")
	}
	dir := t.TempDir()
	static, _ := fs.Sub(embedded, "static")
	if err := errors.Join(
		os.CopyFS(dir, static), os.Remove(filepath.Join(dir, "parts.js")), os.Remove(filepath.Join(dir, "icon.svg")),
		os.CopyFS(dir, os.DirFS("../../../pharmacy/doors/console")),
	); err != nil {
		t.Fatal(err)
	}
	for name, text := range map[string]string{
		"names.js": namesScript(pharmacy.Definition), "package.json": `{"type": "module"}`, "browser.js": browser,
	} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	encoded, err := json.Marshal(answers)
	if err != nil {
		t.Fatal(err)
	}
	// A running replica never gives null for a list.
	given := strings.ReplaceAll(string(encoded), `s":null`, `s":[]`)
	words, err := exec.CommandContext(t.Context(), "node", filepath.Join(dir, "browser.js"), hash, part, given).CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %s", err, words)
	}
	return string(words)
}

func bannerFor(t *testing.T, report *health.Report) string {
	return pageFor(t, "", "#banner", map[string]any{"data/cell": overview{Report: report}})
}

func TestTheBannerOfAHaltedCellBlamesTheHaltAndNotTheNetwork(t *testing.T) {
	for _, halt := range []string{"build", "clock", "diverged", "incidents", "roll_call", "a later reason"} {
		report := &health.Report{}
		report.Halt = halt
		if banner := bannerFor(t, report); !strings.Contains(banner, "halted") || !strings.Contains(banner, halt) || strings.Contains(banner, "cut off") {
			t.Errorf("for %q it says: %s", halt, banner)
		}
	}
	if banner := bannerFor(t, &health.Report{}); !strings.Contains(banner, "cut off") {
		t.Errorf("with no halt it says: %s", banner)
	}
}

func TestTheBannerBlamesTheNetworkOnlyIfTheReplicaHearsNoMajority(t *testing.T) {
	for want, c := range map[string]struct {
		roles  string
		report health.Report
	}{
		"far slower":      {"follower leader follower follower follower", health.Report{Crawling: true}},
		"disks are stuck": {"leader follower follower follower follower", health.Report{Stuck: true}},
		"A lost majority": {"follower follower recovering recovering recovering", health.Report{}},
		"hears most":      {"follower follower follower silent silent", health.Report{}},
		"cut off":         {"follower follower silent silent silent", health.Report{}},
	} {
		for role := range strings.FieldsSeq(c.roles) {
			c.report.Replicas = append(c.report.Replicas, health.Replica{Role: role})
		}
		if banner := bannerFor(t, &c.report); !strings.Contains(banner, want) || want != "cut off" && strings.Contains(banner, "cut off") {
			t.Errorf("in place of %q it says: %s", want, banner)
		}
	}
}
