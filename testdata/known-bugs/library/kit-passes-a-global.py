#!/usr/bin/env python3
"""oncetest.Run passes rules that read a global which init picks by a map's order, or fills from a file by way of an argument.

With --control each is written so that the kit names it."""
import re
import subprocess
import sys
import tempfile
from pathlib import Path

CONTROL = "--control" in sys.argv
MAIN = re.search(r"Put this in `main.go`:\n\n```go\n(.*?)```", Path("docs/library.md").read_text(), re.DOTALL)[1]
TEST = """package main
import ("fmt"; "testing"; "larchfield.example/unidose/once/oncetest")
func TestPromises(t *testing.T) {
	oncetest.Run(t, app, func(d oncetest.Draw) text { return text{Phone: fmt.Sprint("555-", d.IntN(8)), Words: "hello", MadeAt: d.Now} })
}
"""
CONF = "type settings struct{ Max int }\nvar conf = settings{160}\n"
PICK = 'func pick() int { for _, most := range map[string]int{"a": 160, "b": 170} { return most }; return 0 }\n'
CASES = {  # imports, what the rules reject on, the way that passes, the way that is named
    "order": ("", "len(x.Words) > conf.Max",
              CONF + PICK + "func init() { conf.Max = pick() }",
              PICK + "var conf = struct{ Max int }{pick()}"),
    "argument": ('"os"\n"encoding/json"', "len(x.Words) > conf.Max",
                 CONF + 'func load(b []byte) { json.Unmarshal(b, &conf) }\nfunc init() { b, _ := os.ReadFile("texts.json"); load(b) }',
                 CONF + 'func init() { b, _ := os.ReadFile("texts.json"); json.Unmarshal(b, &conf) }'),
}
with tempfile.TemporaryDirectory() as home:
    for name, (imports, condition, usual, plain) in CASES.items():
        (Path(home) / name).mkdir()
        rules = "func send(t *once.Task, x text) error {"
        text = MAIN.replace('"time"', '"time"\n' + imports, 1).replace(rules, f'{rules}\nif {condition} {{ return once.Reject("no") }}')
        (Path(home) / name / "main.go").write_text(text + (plain if CONTROL else usual) + "\n")
        (Path(home) / name / "main_test.go").write_text(TEST)
    subprocess.run(f"go mod init example.com/texts && go mod edit -require=larchfield.example/unidose@v0.0.0 -replace=larchfield.example/unidose={Path.cwd()}"
                   " && go mod tidy", shell=True, cwd=home, check=True, capture_output=True)
    said = {name: subprocess.run(["go", "test", "-short", f"./{name}", "-once.seeds=3"], check=False, cwd=home, capture_output=True, text=True) for name in CASES}
passed = [name for name, run in said.items() if run.returncode == 0]
named = [name for name, run in said.items() if "not deterministic" in run.stdout]
print(f"the kit passed {passed}, and named {named}")
sys.exit(1 if passed else 0 if len(named) == len(CASES) else 2)
