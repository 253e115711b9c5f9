//go:build interop

package interop

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"
)

const openAPI = "../pharmacy/doors/openapi.yaml"

// wardsWork is what each generated client must print.
const wardsWork = `placed dispensed
resent dispensed
read dispensed
clash interaction
outlook o1
override dispensed
cancelled o3
listed 2
doses 2
event o1
prescribed active
held held
linked true
moved recorded
ledger bob
slot true
cell a
`

// startRestoredCell returns a cell that has come back from a backup, and so has slots of 16 digits.
func startRestoredCell(t *testing.T) *cell {
	s := startCell(t, slackTiming)
	dir, place := s.deployment.Dir, "file://"+t.TempDir()
	must(t, s.place(t, wardOrder("o-before", "p-ada", "d0003", 1)))
	run(t, binary, "backup", dir, "--to", place)
	for _, node := range s.Nodes() {
		must(t, s.Kill(node.Name))
	}
	for _, replica := range s.replicas() {
		must(t, os.RemoveAll(replica.Data))
	}
	run(t, binary, "restore", dir, "--from", place)
	must(t, s.StartAll())
	unfence := []string{"unfence", dir, "a", "--why", "restored", "--lost-at=2020-01-01T00:00:00Z", "--despite=lost-at"}
	for _, system := range s.deployment.Systems {
		unfence = append(unfence, "--log", system.Label()+"="+system.ActionLog())
	}
	for ctx := patient(t); ; time.Sleep(200 * time.Millisecond) { // It refuses until the cell has a leader.
		if output, err := exec.Command(binary, unfence...).CombinedOutput(); err == nil {
			break
		} else if ctx.Err() != nil {
			t.Fatalf("unfence: %v\n%s", err, output)
		}
	}
	must(t, s.WaitServing(patient(t)))
	return s
}

func TestGeneratedClientsDoAWardsWorkInARestoredCell(t *testing.T) {
	s := startRestoredCell(t)
	for language, work := range map[string]func(t *testing.T, url string) string{"java": s.workInJava, "python": s.workInPython} {
		t.Run(language, func(t *testing.T) {
			t.Parallel()
			if got := work(t, s.leader(t).URL()); got != wardsWork {
				t.Errorf("it printed:\n%s", got)
			}
		})
	}
}

func (s *cell) workInJava(t *testing.T, url string) string {
	const brief = "-XX:TieredStopAtLevel=1" // These are over before a better compiler would pay.
	dir := t.TempDir()
	run(t, "java", brief, "-jar", tools+"/generated/provided/openapi-generator-cli.jar", "generate", "--input-spec", openAPI,
		"--generator-name", "java", "--library", "native", "--output", dir, "--global-property", "apiTests=false,modelTests=false,apiDocs=false,modelDocs=false")
	sources, err := filepath.Glob(dir + "/src/main/java/org/openapitools/client/*/*.java")
	must(t, err)
	classes, trust := dir+":"+tools+"/generated/compile/*", dir+"/trust.p12"
	run(t, "javac", append([]string{"-J" + brief, "-nowarn", "-encoding", "UTF-8", "-d", dir, "--class-path", classes, "--source-path", dir + "/src/main/java", "testdata/GeneratedClient.java"}, sources...)...)
	run(t, "keytool", "-importcert", "-noprompt", "-file", s.caFile, "-keystore", trust, "-storepass", "public")
	return run(t, "java", brief, "-Djavax.net.ssl.trustStore="+trust, "-Djavax.net.ssl.trustStorePassword=public", "--class-path", classes, "GeneratedClient", url, s.token, "java")
}

func (s *cell) workInPython(t *testing.T, url string) string {
	dir := t.TempDir()
	python := func(args ...string) string {
		command := exec.CommandContext(patient(t), "python3", append([]string{"-B"}, args...)...)
		command.Env = append(command.Environ(), "PYTHONPATH="+dir+":"+tools+"/python")
		output, err := command.CombinedOutput()
		if err != nil {
			t.Fatalf("%v\n%s", err, output)
		}
		return string(output)
	}
	settings := filepath.Join(dir, "settings.yaml")
	must(t, os.WriteFile(settings, []byte("post_hooks: []"), 0o600)) // They only lay out the code.
	said := python("-m", "openapi_python_client", "generate", "--path", openAPI, "--meta", "none", "--output-path", dir+"/unidose_client", "--config", settings)
	// It leaves out whatever it can't read, and it has no way to send lines of JSON.
	if left := regexp.MustCompile(`(?m)^(WARNING parsing \S+ \S+|Unable to .*)`).FindAllString(said, -1); !slices.Equal(left, []string{"WARNING parsing POST /v1/stream"}) {
		t.Errorf("the generator left out:\n%s", strings.Join(left, "\n"))
	}
	return python("testdata/generated_client.py", url, s.token, "python", s.caFile)
}
