package intake

import (
	"cmp"
	"regexp"
	"slices"
	"strings"
)

// harmlessPhrases say how to give one dose now, and nothing else. They are phrases and
// not words, because "do not crush" is harmless and "do not give" is not.
var harmlessPhrases = strings.Split("give,take,administer,swallow,swallow whole,dissolve,and,"+
	"once,now,stat,asap,immediately,only,x1,one time,1 time,one dose,1 dose,single dose,as a single dose,for 1 dose,"+
	"for one dose,x1 dose,one time dose,single event,total,"+
	"by mouth,oral,orally,po,sl,sublingual,sublingually,under the tongue,iv,im,sc,subcut,"+
	"with food,with water,with milk,with a glass of water,do not crush,do not chew,do not crush or chew", ",")

// A word is a number, a run of letters, or any sign but those that only part words.
var word = regexp.MustCompile(`\d*\.?\d+|\pL+|[^\s.,;:()-]`)

var numerals = map[string]string{"half": "0.5", "one": "1", "two": "2", "three": "3", "four": "4"}

func words(text string) []string { return word.FindAllString(singular(text), -1) }

// phrasesOf returns ours and the site's, the longest first.
func phrasesOf(sites []string) (phrases [][]string) {
	for _, text := range slices.Concat(harmlessPhrases, sites) {
		if phrase := words(text); len(phrase) > 0 {
			phrases = append(phrases, phrase)
		}
	}
	slices.SortStableFunc(phrases, func(a, b []string) int { return len(b) - len(a) })
	return phrases
}

// Instruction checks free text that says how to dispense or to give the drug.
func (d *Draft) Instruction(where, text string) {
	if !d.vocabulary.tables.IgnoreInstructions {
		d.screen(where, text)
	}
}

// Note checks a comment on the order.
func (d *Draft) Note(where, text string) {
	if !d.vocabulary.tables.IgnoreNotes {
		d.screen(where, text)
	}
}

// screen does not try to understand the text. "Hold if systolic under 100" can be said
// in too many ways for a list of dangerous words, so the list is of the harmless ones.
// An amount, such as "2 tablets", is checked like any other dose. It may be repeated in
// another measure, but two amounts of one kind are two doses.
func (d *Draft) screen(where, text string) {
	var kinds []string
	for rest, before := words(text), len(d.Problems); len(rest) > 0 && len(d.Problems) == before; {
		known := slices.IndexFunc(d.vocabulary.phrases, func(phrase []string) bool {
			return len(phrase) <= len(rest) && slices.Equal(phrase, rest[:len(phrase)])
		})
		switch number := cmp.Or(numerals[rest[0]], rest[0]); {
		case known >= 0:
			rest = rest[len(d.vocabulary.phrases[known]):]
		case len(rest) > 1 && decimal.MatchString(number) && rest[1] != "1":
			kind := measures[rest[1]].base // It is "" for items.
			if slices.Contains(kinds, kind) {
				d.Refuse(where, "has two amounts, and an order is one dose")
				return
			}
			d.Dose(Amount{Value: number, Unit: rest[1], Where: where, UnitWhere: where})
			kinds, rest = append(kinds, kind), rest[2:]
		default:
			d.Refuse(where, "has free text that might change the dose or its time, and that is not among the harmless phrases")
		}
	}
}
