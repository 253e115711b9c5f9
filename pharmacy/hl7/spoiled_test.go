package hl7

import (
	"bytes"
	"crypto/sha256"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"larchfield.example/unidose/internal/lab/load"
	"larchfield.example/unidose/once"
	"larchfield.example/unidose/pharmacy"
	"larchfield.example/unidose/pharmacy/intake"
	"larchfield.example/unidose/pharmacy/settings"
)

var (
	spoiledSeeds = flag.Int("spoiled-seeds", 0, "write what is made of the messages of this many seeds to -spoiled-to, for a diff with another build's")
	spoiledTo    = flag.String("spoiled-to", "", "see -spoiled-seeds")
)

// spoilers are what a field or a part of one may become.
var spoilers = append(strings.Split(`,,,"", ,^,&,~,^^,~~x,x,1,2,0,1.0,2.,.5,+2,0.5,1.5,3,500,1000,1001,2.0000000000000000001,-1,1e3,`+
	`TAB,tab(s),Tablet,EA,each,CAP,mg,MG,g,mL,VIAL,box,oral tablet,TAB^tablet^UCUM,mg^milligram^ISO+,EA^box^99x,`+
	`d1,d2,NDC,L,0002-1433-80,00002143380,0002143380,d1^x^L,x^y^99Z^0002-1433-80^z^NDC,c1,c2,4 EAST,L\T\D,\X41\,\F\,\,\H\,h1,h2,HUB,`+
	`p1,p2^^^h1^MR,p1^^^h2^MR,p3^^^SSA,MR,mrn,SS,STMARY,NW,RE,CA,dc,HD,XO,SC,IP,CM,AL,ne,ER,SU,P,T,P^A,2.3,2.7.1,2.9,2.5.,OMP^O09,RDE^O01,`+
	`ONCE,once^Once as needed,STAT,BID,X1,R,PRN,N,Y,30,20,8859/1,ASCII,utf-8,UTF-16,`+
	`20270104,2027010408,202701040830,20270104083000,20270104083000.12345,20270104083000.5+0100,202701040830-0500,20270104+0100,20270105090000+0000,`+
	`20270314023000,20271107013000,20270230083000,20270104243000,20270104083060,20270104083000+2500,20270104083000+0160,2027-01-04,0830,`+
	`with food,Take 2 tablets by mouth once,give two TABS now.,1 dose,take 1 tablet,half tab,hold if dizzy,shake well,x1,500mg,2 tab . 5,`+
	`1^ONCE^X1^20270104083000^20270104090000^S,2&TAB^BID`, ","), "\u00a0", "\u0085x", "caf\xe9", "\u017ftat", "\u212a", "\u0130V", "2,5 mg", "\t2", "\x00", "\u0662")

var strayLines = []string{"NTE|1||once", "ZAB|x", "PID|1||p2", "RXC|B", "ADD|x", "TQ1|1", "RXE||d1||||||||2", "ORC|DC|o2", "ORC|NW|o2|||||||20270104083000", "XYZ|1", "rest", " ", "\x1a", "MSH|^~\\&", "PV", "RXR"}

// spoil changes a message in one place.
func spoil(random *rand.Rand, text string) string {
	lines := strings.Split(strings.TrimSuffix(text, "\r"), "\r")
	at := random.IntN(len(lines))
	switch kind := random.IntN(24); kind {
	case 0:
		lines = slices.Insert(lines, at+1, strayLines[random.IntN(len(strayLines))])
	case 1:
		lines[at] = ""
	case 2:
		lines = slices.Insert(lines, 1+random.IntN(len(lines)), lines[at])
	case 3:
		return strings.NewReplacer("|", "#", "^", "*", "&", "|", "\r", "\r\n").Replace(text)
	case 4:
		cut := random.IntN(len(text))
		return text[:cut] + string("|^~&\\\r \""[random.IntN(8)]) + text[cut:]
	default:
		lines[at] = spoilPart(random, lines[at], "|^&"[:1+kind%4*2/3])
	}
	return strings.Join(lines, "\r") + "\r"
}

// spoilPart goes down by each of the marks, and now and then past the last part.
func spoilPart(random *rand.Rand, text, marks string) string {
	if marks == "" {
		return spoilers[random.IntN(len(spoilers))]
	}
	parts := strings.Split(text, marks[:1])
	if random.IntN(6) == 0 {
		parts = append(parts, make([]string, random.IntN(36/(1+strings.Index("|^&", marks[:1])*2)))...)
	}
	at := random.IntN(len(parts))
	parts[at] = spoilPart(random, parts[at], marks[1:])
	return strings.Join(parts, marks[:1])
}

var spoiledTables = []*settings.Tables{
	{},
	{
		Sites: []settings.Site{{Facility: "h1", TimeZone: "America/New_York", OrderControls: []string{"NW", "RE"}, ReadsOutcomes: true}},
		Vocabularies: []intake.Tables{{
			Hospitals: []string{"h1"}, PatientIDType: "MR", PatientIDAuthorities: []string{"h1", "STMARY"}, DrugSystems: []string{"L"},
			Units: []string{"VIAL"}, Once: []string{"X"}, HarmlessPhrases: []string{"Shake well."}, Wards: map[string]string{"4 EAST": "c1", "L&D": "c2"},
			Drugs: []intake.Drug{{ID: "d1", Codes: []string{"NDC|0002-1433-80"}, PerItem: map[string]string{"TAB": "1", "mg": "250"}}, {ID: "d2", PerItem: map[string]string{"box": "1/10"}}},
		}},
	},
	{Sites: []settings.Site{{Facility: settings.AnyFacility, Hospital: "h1", Fields: map[string][]string{
		"order_id": {"ORC-3"}, "patient": {"PID-3(1).1", "PID-2"}, "cabinet": {"PV1-3.2", "PV1-3"}, "quantity": {"ZRX-1", "RXE-10"}, "unit": {"RXE-11"}, "ordered_at": {"ORC-9", "MSH-7"},
	}}}},
}

// renewedInAck matches an ACK's own time and control id.
var renewedInAck = regexp.MustCompile(`\|\d{14}\+0000\|\|(ACK[^|]*)\|\w{20}\|`)

// readSpoiled writes all that the door makes of one seed's messages. It returns how many were sound.
func readSpoiled(t *testing.T, doors []*fixture, seed uint64, to io.Writer) (sound int) {
	random := rand.New(rand.NewPCG(seed, 0))
	bases := []string{
		sentBy(load.HL7Sender{Real: true}), sentBy(load.HL7Sender{Real: true, OriginalMode: true}), sentBy(load.HL7Sender{}), edit(message("d1", "d2"), "MODE", original),
		with("ORC-1", "DC", "ORC-3", "f1", "ORC-16", "^changed"),
		with("ORC-3", "f1", "ORC-7", "1^ONCE^^20270104083000", "ORC-8", "rx1&cpoe", "ORC-15", "202701040830", "RXE-3", "500", "RXE-5", "mg", "RXE-11", "TAB",
			"RXE-25", "250", "RXE-26", "mg", "TQ1-7", "20270104083000", "TQ1-8", "20270104", "TQ1-11", "Take 2 tablets now", "NTE-3", "with food", "RXO-1", "d1", "RXO-11", "2"),
	}
	for range 100 {
		f, text := doors[random.IntN(len(doors))], bases[random.IntN(len(bases))]
		for range 1 + random.IntN(3) {
			text = spoil(random, text)
		}
		f.placed = nil
		x := f.open(t.Context(), func(token string) (once.Grant, error) {
			return f.keeper.Check(f.tokens[map[string]string{"TOKEN": "ordering"}[token]])
		}, []byte(text), random.IntN(50) == 0)
		fmt.Fprintf(to, "%q\n%q\n", text, renewedInAck.ReplaceAll(x.answer(t.Context()), []byte("|$1|")))
		for _, o := range x.orders {
			r, w := o.reading, o.withdrawal
			fmt.Fprintln(to, fieldsOf(o.Order), fieldsOf(r.Fields), r.Flawed, r.Gaps, r.FirstGap, r.Translated, r.PatientNumbers, r.Distinctions, o.subject)
			if r.WasRead() {
				fmt.Fprintln(to, fieldsOf(r.InNoZone()))
			}
			fmt.Fprintln(to, w.OrderID, w.Patients, w.PatientAliases, w.Namespace, w.Sender, w.Dated.UTC(), w.Why, w.Holds, w.KnownAs)
		}
		if len(f.placed) > 0 {
			sound++
		}
	}
	return sound
}

func fieldsOf(o pharmacy.Order) []any {
	return []any{o.Hospital, o.OrderID, o.Patient, o.Cabinet, o.Drug, o.Quantity, o.OrderedAt, o.Namespace, o.Sender, o.Occurrence, []byte(o.Names), o.Validity, o.Digest, o.ResendOnly, o.SendersClockNS}
}

// A record keeps the digest of its text and the fields that were read of it, so a new reading could take a resend for another order.
func TestSpoiledMessagesAreReadAsTheyWere(t *testing.T) {
	var doors []*fixture
	for _, tables := range spoiledTables {
		doors = append(doors, newConfiguredFixture(t, tables))
	}
	if *spoiledSeeds > 0 {
		var all bytes.Buffer
		for seed := range uint64(*spoiledSeeds) {
			readSpoiled(t, doors, seed, &all)
		}
		must(t, os.WriteFile(*spoiledTo, all.Bytes(), 0o600))
	}
	hash, sound := sha256.New(), 0
	for seed := range uint64(40) {
		sound += readSpoiled(t, doors, seed, hash)
	}
	const recorded = "716 sound, 2d2e382f40ad8aa3"
	if got := fmt.Sprintf("%d sound, %x", sound, hash.Sum(nil)[:8]); got != recorded {
		t.Errorf("got %q, and it was %q: diff what both builds write with -spoiled-seeds=40, and record this only if each difference is meant", got, recorded)
	}
}
