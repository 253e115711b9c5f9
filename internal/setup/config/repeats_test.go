package config

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"

	"github.com/pelletier/go-toml/v2"
)

type shelves struct {
	Shelf []struct {
		Name   string            `toml:"name"`
		Labels map[string]string `toml:"labels"`
		Box    []struct {
			ID    int               `toml:"id"`
			Marks map[string]string `toml:"marks"`
		} `toml:"box"`
	} `toml:"shelf"`
}

func TestAFileWithoutItsRepeatsIsReadAsTheWholeIs(t *testing.T) {
	usual := []string{"[[shelf]]", "[[shelf]]\nname = 'a'", "[[shelf.box]]\nid = 1", "[[shelf.box]]\nid = 1", " [[shelf.box]]\r\nid = 2 # [[shelf]]\n", "[[shelf.box]]",
		"[[shelf.box]]\nid = 3\n[shelf.box.marks]\na = '''\n[[shelf.box]]\n'''", "[[shelf]]\nbox = [{id = 1},\n{id = 2}]\nname = 'b'", "[[shelf]]\nbox = [{id = 4}]"}
	odd := []string{"[shelf.box.marks]\nb = 'x'", "[other]", "[[other.box]]\nid = 1", "[shelf.labels]", "[[Shelf]]", "[[shelf.Box]]\nid = 1", "[shelf.box]", "[shelf]", "[['shelf'.'box']]\nid = 1",
		"box = []", "box = [{id = 4}]", "Box = [{id = 5}]", "id = 'x'", "id = 7", "[[shelf.labels]]", "[[shelf.box.marks]]", "box.id = 1", "[[shelf", "[Shelf.box.marks]\nc = 'x'"}
	abridged := 0
	for seed := range uint64(20_000) {
		random, lines := rand.New(rand.NewPCG(seed, 0)), []string{"[[shelf]]"}
		for range random.IntN(9) {
			from := usual
			if random.IntN(6) == 0 {
				from = odd
			}
			lines = append(lines, from[random.IntN(len(from))])
		}
		whole := []byte(strings.Join(lines, "\n"))
		var got, want shelves
		wantErr := explain(toml.Unmarshal(whole, &want), whole)
		reset := func() any {
			got = shelves{}
			return &got
		}
		var last []byte
		err := readAbridged(whole, reset, func(text []byte) error {
			last = text
			return explain(toml.Unmarshal(text, &got), text)
		})
		if fmt.Sprint(err) != fmt.Sprint(wantErr) || err == nil && !reflect.DeepEqual(got, want) {
			t.Fatalf("seed %d: got %v, %v; want %v, %v, of\n%s", seed, got, err, want, wantErr, whole)
		}
		if len(last) < len(whole) {
			abridged++
		}
	}
	if abridged < 1000 {
		t.Errorf("only %d files were abridged", abridged)
	}
}
