package unidose_test

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
)

var (
	fencedCode  = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	inlineCode  = regexp.MustCompile("`[^`\n]*`")
	heading     = regexp.MustCompile(`(?m)^#+ (.*)`)
	notInAnchor = regexp.MustCompile(`[^\pL\pN_ -]`)
	// A link with a scheme has a colon, and so does not match.
	relativeLink = regexp.MustCompile(`(?:\]\(|<img src=")([^\s:)"]+)[)"]`)
	// Code, messages and alert rules name a page by its path from the root.
	mentionedPage = regexp.MustCompile(`(?:^|[^\w/])((?:docs|journal)/[\w/-]+\.md(?:#[\w-]+)?)`)
	// Messages name a section of the runbook by its heading.
	mentionedSection = regexp.MustCompile(`"([A-Z][^"\n]+)" in the runbook`)
	// An alert's link must be a mention of a section, or nothing would check it.
	alertLink     = regexp.MustCompile(`(?m)^ *runbook: (\S+)`)
	linkOfSection = regexp.MustCompile(`^docs/[\w/-]+\.md#[\w-]+$`)
)

func TestEveryLinkAndMentionOfAPageResolves(t *testing.T) {
	for _, broken := range brokenLinks(t, os.DirFS(".")) {
		t.Error(broken)
	}
}

func TestEachKindOfBrokenLinkIsCaught(t *testing.T) {
	const docs, inRunbook = "docs", " in the runbook" // Spelled apart, so that this file mentions no page.
	got := brokenLinks(t, fstest.MapFS{
		docs + "/a.md": {Data: []byte("## Slow, or `gone`\n[ok](#slow-or-gone) [web](https://example.com/x) `f[T](x)` [page](b.md) [part](#fast)")},
		"alerts.yml":   {Data: []byte("runbook: " + docs + "/a.md#slow-or-gone\nrunbook: " + docs + "/a.md#fast\nrunbook: slow-or-gone")},

		docs + "/operating/c.md": {Data: []byte("## A flood")},
		"main.go":                {Data: []byte(`see "A flood"` + inRunbook + `, or "A fire"` + inRunbook)},
	})
	want := []string{"alerts.yml: no " + docs + "/a.md#fast", "alerts.yml: slow-or-gone is no section of a page", docs + "/a.md: no b.md", docs + "/a.md: no #fast", "main.go: no section A fire"}
	if !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

func brokenLinks(t *testing.T, tree fs.FS) (broken []string) {
	t.Helper()
	runbook, err := fs.Glob(tree, "docs/operating/*.md")
	if err != nil {
		t.Fatal(err)
	}
	err = fs.WalkDir(tree, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if entry.IsDir() {
			if slices.Contains([]string{".git", ".interop", ".venv", "node_modules"}, entry.Name()) {
				return fs.SkipDir
			}
			return nil
		}
		if !slices.Contains([]string{".md", ".go", ".py", ".js", ".yml", ".yaml", ".tmpl"}, path.Ext(name)) {
			return nil
		}
		text, err := fs.ReadFile(tree, name)
		links, from := mentionedPage, "."
		if path.Ext(name) == ".md" {
			text = inlineCode.ReplaceAll(fencedCode.ReplaceAll(text, nil), nil)
			links, from = relativeLink, path.Dir(name)
		}
		for _, link := range links.FindAllStringSubmatch(string(text), -1) {
			file, anchor, _ := strings.Cut(link[1], "#")
			target := name
			if file != "" {
				target = path.Join(from, file)
			}
			if !resolves(tree, target, anchor) {
				broken = append(broken, fmt.Sprintf("%s: no %s", name, link[1]))
			}
		}
		for _, link := range alertLink.FindAllStringSubmatch(string(text), -1) {
			if !linkOfSection.MatchString(link[1]) {
				broken = append(broken, fmt.Sprintf("%s: %s is no section of a page", name, link[1]))
			}
		}
		for _, section := range mentionedSection.FindAllStringSubmatch(string(text), -1) {
			if !slices.ContainsFunc(runbook, func(page string) bool { return resolves(tree, page, anchorOf(section[1])) }) {
				broken = append(broken, fmt.Sprintf("%s: no section %s", name, section[1]))
			}
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return broken
}

// anchorOf makes a heading's anchor as GitHub does.
func anchorOf(heading string) string {
	return strings.ReplaceAll(notInAnchor.ReplaceAllString(strings.ToLower(heading), ""), " ", "-")
}

func resolves(tree fs.FS, file, anchor string) bool {
	if anchor == "" {
		_, err := fs.Stat(tree, file)
		return err == nil
	}
	text, err := fs.ReadFile(tree, file)
	if err != nil {
		return false
	}
	headings := heading.FindAllStringSubmatch(string(fencedCode.ReplaceAll(text, nil)), -1)
	return slices.ContainsFunc(headings, func(h []string) bool { return anchorOf(h[1]) == anchor })
}
