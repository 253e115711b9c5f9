package fhir

import (
	"encoding/json"
	"slices"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"
)

// A node is a JSON value in a body. The body is cut into nodes once, and all else reads those.
// The zero node is an element that is absent.
type node struct {
	// name is that of a member, unescaped.
	name string
	raw  string
	// parts has an object's members or a list's items, as they came.
	parts []node
}

func (n node) exists() bool   { return n.raw != "" }
func (n node) isObject() bool { return strings.HasPrefix(n.raw, "{") }
func (n node) isList() bool   { return strings.HasPrefix(n.raw, "[") }
func (n node) isText() bool   { return strings.HasPrefix(n.raw, `"`) }
func (n node) isNumber() bool {
	return n.exists() && (n.raw[0] == '-' || '0' <= n.raw[0] && n.raw[0] <= '9')
}
func (n node) isNull() bool { return n.raw == "null" }

// text is "" for anything but a string.
func (n node) text() string {
	switch {
	case !n.isText():
		return ""
	case !strings.Contains(n.raw, `\`):
		return n.raw[1 : len(n.raw)-1]
	}
	var text string
	_ = json.Unmarshal([]byte(n.raw), &text) // It is valid.
	return text
}

// members is empty for anything but an object.
func (n node) members() []node {
	if !n.isObject() {
		return nil
	}
	return n.parts
}

// get returns the first member of that name.
func (n node) get(name string) node {
	for _, member := range n.members() {
		if member.name == name {
			return member
		}
	}
	return node{}
}

// items takes a lone value for a list of one.
func (n node) items() []node {
	switch {
	case n.isList():
		return n.parts
	case !n.exists() || n.isNull():
		return nil
	}
	return []node{n}
}

// sort puts the members of each object in the order of their names, in place.
func (n node) sort() {
	slices.SortStableFunc(n.members(), func(a, b node) int { return strings.Compare(a.name, b.name) })
	for i := range n.parts {
		if n.parts[i].parts != nil {
			n.parts[i].sort()
		}
	}
}

// maxNesting is encoding/json's.
const maxNesting = 10_000

// cut returns the zero node for just what json.Valid refuses. It does not recurse, so no body can grow a handler's stack.
func cut(body string) node {
	// Every value but the outermost follows one of these marks. Those whose list or object is still
	// open are at the front of nodes, and move to the back when it closes, so that its parts lie together.
	most := 1 + strings.Count(body, ",") + strings.Count(body, "[") + strings.Count(body, "{")
	nodes, front, back := make([]node, most), 0, most
	type opening struct{ place, offset int }
	open := make([]opening, 0, maxDepth)
	s := scanner{text: body}
	for {
		var name string
		if len(open) > 0 && body[open[len(open)-1].offset] == '{' {
			key := node{raw: s.scalar()}
			if name = key.text(); !key.isText() || !s.skip(':') {
				return node{}
			}
		}
		nodes[front], front = node{name: name}, front+1
		if first := s.peek(); first == '{' || first == '[' {
			if open, s.at = append(open, opening{front - 1, s.at}), s.at+1; len(open) > maxNesting {
				return node{}
			}
			if s.peek() != closing(first) {
				continue
			}
		} else if nodes[front-1].raw = s.scalar(); !nodes[front-1].exists() {
			return node{}
		}
		for ; len(open) > 0 && !s.skip(','); open = open[:len(open)-1] {
			o := open[len(open)-1]
			if !s.skip(closing(body[o.offset])) {
				return node{}
			}
			parts := nodes[back-(front-o.place-1) : back : back]
			copy(parts, nodes[o.place+1:front])
			front, back = o.place+1, back-len(parts)
			nodes[o.place].raw, nodes[o.place].parts = body[o.offset:s.at], parts
		}
		if len(open) == 0 {
			break
		}
	}
	if s.peek(); s.at < len(body) {
		return node{}
	}
	return nodes[0]
}

func closing(opening byte) byte { return opening + '}' - '{' }

type scanner struct {
	text string
	at   int
}

// peek passes over spaces, and returns 0 at the end.
func (s *scanner) peek() byte {
	for ; s.at < len(s.text); s.at++ {
		if c := s.text[s.at]; c != ' ' && c != '\n' && c != '\r' && c != '\t' {
			return c
		}
	}
	return 0
}

func (s *scanner) skip(mark byte) bool {
	found := s.peek() == mark
	if found {
		s.at++
	}
	return found
}

// scalar returns the next string, number or literal, or "" if no valid one is next.
// It finds only the end of that, and leaves the grammar of escapes and numbers to gjson.
func (s *scanner) scalar() string {
	isText, end, plain := s.peek() == '"', 0, false
	rest := s.text[s.at:]
	if isText {
		for end, plain = 1, true; end < len(rest) && rest[end] != '"'; end++ {
			if c := rest[end]; c == '\\' || c < ' ' {
				end, plain = end+1, false
			}
		}
		end++
	} else if end = strings.IndexAny(rest, " \n\r\t,:[]{}"); end < 0 {
		end = len(rest)
	}
	if end > len(rest) || !plain && !gjson.Valid(rest[:end]) {
		return ""
	}
	s.at += end
	return rest[:end]
}

// A path is a FHIRPath while a tree is walked. Each step uses its parent's memory, so none allocates.
type path []byte

func newPath(text string) path { return append(make(path, 0, 128), text...) }

func (p path) member(name string) path { return append(append(p, '.'), name...) }

func (p path) item(i int) path { return append(strconv.AppendInt(append(p, '['), int64(i), 10), ']') }

func indexed(where string, i int) string { return where + "[" + strconv.Itoa(i) + "]" }
