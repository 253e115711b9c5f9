package standin

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/tidwall/gjson"
)

// nameAfterACall runs a stand-in on that folder for one call, and returns the name that it gave.
func nameAfterACall(t *testing.T, folder string) string {
	logPath := filepath.Join(folder, "cabinet.jsonl")
	server := serve(t, specOf("cabinet"), logPath)
	defer server.stop()
	caller := server.dial()
	caller.call(randomRef())
	caller.answer()
	before := len(readLog(t, logPath))
	caller.settle("store:any")
	answer := caller.answer()
	name := gjson.GetBytes(answer.Reply, "ref").Str
	if server.stop(); answer.Call != "store:any" || name == "" || len(readLog(t, logPath)) != before {
		t.Fatalf("it answered %+v, and its log has %v", answer, readLog(t, logPath))
	}
	return name
}

func TestAStoreKeepsItsNameOnlyThroughARestart(t *testing.T) {
	for script, keeps := range map[string]bool{
		"true":                                   true,
		"mv data moved && mv moved data":         true,
		"printf '{\"call' >> data/cabinet.jsonl": true,
		"rm -r data":                             false,
		"rm data/cabinet.jsonl":                  false,
		"cp -a data copy && rm -r data && mv copy data": false,
		"cp data/*.jsonl x && mv x data/cabinet.jsonl":  false,
		"rm -r data && cp -a older data":                false,
		"cp -a older/. data":                            false,
		"cat older/cabinet.jsonl > data/cabinet.jsonl":  false,
	} {
		t.Run(script, func(t *testing.T) {
			t.Parallel()
			root := t.TempDir()
			data := filepath.Join(root, "data")
			nameAfterACall(t, data)
			if err := os.CopyFS(filepath.Join(root, "older"), os.DirFS(data)); err != nil {
				t.Fatal(err)
			}
			first := nameAfterACall(t, data)
			if out, err := exec.Command("sh", "-c", "cd \"$0\" && "+script, root).CombinedOutput(); err != nil {
				t.Fatalf("%v: %s", err, out)
			}
			if second := nameAfterACall(t, data); (second == first) != keeps {
				t.Errorf("its name was %s, and is %s", first, second)
			}
		})
	}
}
