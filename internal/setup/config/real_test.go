package config_test

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/layout"
	"larchfield.example/unidose/pharmacy"
)

func TestAStandinsAbilitiesDoNotPassToARealSystem(t *testing.T) {
	const address, elsewhere = `address = "127.0.0.1:7421"`, "address = \"vendor.example:4100\"\ninsecure = true"
	standin, mark := regexp.MustCompile(`(?s)  \[system.standin\].*?\n\n`), regexp.MustCompile(`simulated_at = .*\n`)
	without := func(part *regexp.Regexp, text string) string {
		return strings.Replace(text, part.FindString(text), "", 1)
	}
	moved := func(text string) string { return strings.Replace(text, address, elsewhere, 1) }
	hosted := func(text string) string {
		return strings.Replace(text, "[system.standin]\n", "[system.standin]\nhost = \"edge\"\n", 1)
	}
	for name, c := range map[string]struct {
		edit         func(string) string
		isReal, able bool
	}{
		"nothing":                     {func(text string) string { return text }, false, true},
		"its port":                    {strings.NewReplacer(":7421", ":7499").Replace, false, true},
		"its host":                    {moved, true, false},
		"the mark real":               {strings.NewReplacer(address, address+"\nreal = true").Replace, true, false},
		"its host, with a host's":     {func(text string) string { return moved(hosted(text)) }, true, false},
		"its host, and no stand-in":   {func(text string) string { return moved(without(standin, text)) }, true, false},
		"its host, in an older file":  {func(text string) string { return moved(without(mark, text)) }, true, false},
		"an older file's hosted one":  {func(text string) string { return moved(hosted(without(mark, text))) }, false, true},
		"all that was the stand-in's": {func(text string) string { return moved(without(mark, without(standin, text))) }, true, true},
	} {
		made, err := layout.Init(pharmacy.Definition, t.TempDir(), layout.Options{})
		if err != nil {
			t.Fatal(err)
		}
		text, err := os.ReadFile(made.File())
		if err == nil {
			err = os.WriteFile(made.File(), []byte(c.edit(string(text))), 0o600)
		}
		if err != nil {
			t.Fatal(err)
		}
		d, err := config.Load(pharmacy.Definition, made.Dir)
		if err != nil {
			t.Fatal(name, err)
		}
		edited, other := d.Systems[0], d.Systems[1]
		if edited.IsReal() != c.isReal || edited.Ordered != c.able || edited.Settle != c.able || (d.Warnings == nil) != c.able {
			t.Errorf("with an edit of %s, it is %+v, and the warnings are %q", name, edited, d.Warnings)
		}
		if edited.IsReal() && edited.HasStore() || !other.HasStore() {
			t.Errorf("with an edit of %s, store is wrong in %+v or %+v", name, edited, other)
		}
	}
}
