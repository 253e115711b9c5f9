package mapping_test

import (
	"os"
	"strings"
	"testing"

	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/mapping"
	"larchfield.example/unidose/pharmacy"
)

func TestAMappingNeedsEchoOrUnshared(t *testing.T) {
	const neither = `echo = "header:X-Request-Id" does. Or write unshared = true`
	for keys, want := range map[string]string{
		`unshared = true`:                      "",
		`echo = "/reference"`:                  "",
		`echo = "header:X-Request-Id"`:         "",
		"echo = \"/reference\"\nunshared=true": "line 4: unshared: can't be given beside echo",
		``:                                     neither,
		`unshared = false`:                     neither,
		`unshared = "yes"`:                     "unshared: must be true or false",
		`echo = true`:                          "echo: must be text",
		`echo = "reference"`:                   "echo: must be a JSON Pointer",
		`echo = "header:"`:                     "can't be the name of a header",
	} {
		_, err := load(t, strings.Replace(sample, "unshared = true", keys, 1))
		wantRefusal(t, keys, err, want)
	}
	_, err := load(t, strings.NewReplacer("unshared = true", `echo = "/reference"`, "idempotency =", "#", `reference = "{call}", `, "").Replace(sample))
	wantRefusal(t, "an echo of nothing", err, "call.cabinet: must send {call}")
}

const example = "../../../deploy/mapping.toml"

func TestAMappingThatOnlyReadsNeedsOneToo(t *testing.T) {
	text, err := os.ReadFile(example)
	if err != nil {
		t.Fatal(err)
	}
	_, err = check(t, pharmacy.Definition, strings.Replace(string(text), "\necho =", "\n#", 1), config.System{Name: "formulary"})
	wantRefusal(t, "the formulary", err, "echo: is missing")
}

func TestTheExampleClaimsNothingOnTheOperatorsWord(t *testing.T) {
	text, err := os.ReadFile(example)
	if err != nil {
		t.Fatal(err)
	}
	for line := range strings.Lines(string(text)) {
		line, _, _ = strings.Cut(line, "#")
		for _, word := range []string{"idempotency", "not_performed", "lookup", "unshared"} {
			if strings.Contains(line, word) {
				t.Errorf("it has %s", line)
			}
		}
	}
}

func TestTheExampleSuitsEachOfThePharmacysSystems(t *testing.T) {
	for _, system := range pharmacy.Definition.Systems() {
		if m, err := mapping.Load(pharmacy.Definition, &config.System{Name: system, Mapping: example}); err != nil || m.Warnings != nil {
			t.Errorf("%s: %v, %+v", system, err, m)
		}
	}
}
