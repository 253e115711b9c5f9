"""Further builds from this clone: the next version of the rules, a rigged one whose clock and rules can be made wrong, and those of earlier formats."""

import json
import subprocess
import tempfile
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
RULES = ROOT / "pharmacy/rules.go"
# What is added to the executable's name for each. A copy of the rigged build that is named CHANGED has other rules.
NEXT_VERSION, RIGGED, CHANGED = "-next", "-rigged", "-changed"
FORMAT_7, FORMAT_11, FIRST_OF_12, LAST_OF_12 = EARLIER = "-4d6f7d2", "-15bb5326", "-3db4aa1d", "-ecc3a521"  # Each is named for its commit.
# The one patient whom the next version rejects, and the one whose daily total a rigged node can get wrong.
ALLERGIC, DISPUTED = "allergic", "disputed"

# A rigged node NAME follows the file NAME.dial in its deployment's folder: seconds to add to its wall clock, and doses to that total.
DIAL = """package pharmacy

import ("fmt"; "os"; "strings"; "time")

var miscount int

func init() {
	if len(os.Args) != 4 { return }
	if self, _ := os.Executable(); strings.HasSuffix(self, "CHANGED") { miscount = 1; return }
	read := func() {
		dial, _ := os.ReadFile(os.Args[2] + "/" + os.Args[3] + ".dial")
		fmt.Sscan(string(dial), &time.Skew, &miscount)
	}
	read()
	go func() { for range time.Tick(100 * time.Millisecond) { read() } }()
}
""".replace("CHANGED", CHANGED)


def set_dial(folder: Path, name: str, skew_s: int = 0, miscount: int = 0) -> None:
    draft = folder / "dial"
    draft.write_text(f"{skew_s} {miscount}\n")
    draft.rename(folder / f"{name}.dial")


def build(suffix: str, folder: Path) -> None:
    if suffix in EARLIER:
        with tempfile.TemporaryDirectory() as tree:
            subprocess.run(["tar", "x"], input=subprocess.check_output(["git", "archive", suffix[1:]], cwd=ROOT), cwd=tree, check=True)
            subprocess.run(["go", "build", "-trimpath", "-o", folder / f"unidose{suffix}", "./cmd/unidose"], cwd=tree, check=True)
        return
    sources, overlay = {NEXT_VERSION: _next_version, RIGGED: _rigged}[suffix](), folder / f"overlay{suffix}.json"
    copies = {str(path): folder / f"{path.name}{suffix}.txt" for path in sources}
    for path, source in sources.items():
        copies[str(path)].write_text(source)
    overlay.write_text(json.dumps({"Replace": copies}, default=str))
    subprocess.run(["go", "build", "-overlay", overlay, "-o", folder / f"unidose{suffix}", "./cmd/unidose"], cwd=ROOT, check=True)


def _next_version() -> dict[Path, str]:
    """It is made as the library's guide says."""
    check = f'\tif t.Version() >= 1 && o.patient == "{ALLERGIC}" && !passed {{\n\t\treturn once.Reject("allergy")\n\t}}\n'
    return {RULES: _with(RULES, {"\tPlan: ": "\tVersion: 1,\n", "\t// 2. ": check})}


def _rigged() -> dict[Path, str]:
    clock = Path(subprocess.check_output(["go", "env", "GOROOT"], cwd=ROOT, text=True).strip(), "src/time/time.go")
    return {RULES: _with(RULES, {"\t// 4. ": f'\tif o.patient == "{DISPUTED}" {{\n\t\tfor range miscount {{ dailyTotal++ }}\n\t}}\n'}),
            RULES.with_name("dial.go"): DIAL,
            clock: _with(clock, {"\tsec += unixToInternal - minWall\n": "\tsec += Skew\n"}) + "\nvar Skew int64\n"}


def _with(path: Path, additions: dict[str, str]) -> str:
    """Returns a file's text, with each addition in front of its place."""
    source = path.read_text()
    for place, addition in additions.items():
        assert source.count(place) == 1, f"{path} has no one line that begins with {place!r}"
        source = source.replace(place, addition + place)
    return source
