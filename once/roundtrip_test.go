package once_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"net/netip"
	"strings"
	"testing"
	"time"

	"larchfield.example/unidose/once"
)

type (
	cardID    struct{ ID string }
	accountID struct{ ID string }
	// The compiler lets these two be embedded side by side, and encoding/json drops both fields.
	twoIDs struct {
		cardID
		accountID
	}
	caller struct {
		netip.Addr
		Cents int64
	}
)

func TestATypeThatJSONWouldLoseAPartOfIsRefused(t *testing.T) {
	type inner struct {
		time.Time
		Cents int64
	}
	for says, declare := range map[string]func(){
		"two fields named ID": func() { once.NewState[[]twoIDs]("kept") },
		"embeds netip.Addr":   func() { once.NewState[caller]("kept") },
		"embeds time.Time":    func() { once.NewCall[struct{ inner }, verdict]("shop") },
	} {
		if got := panicOf(declare); !strings.Contains(got, says) {
			t.Errorf("the panic is %q, which lacks %q", got, says)
		}
	}
}

func storing[V any](value V, want string) func(*testing.T) {
	return func(t *testing.T) {
		c := start(t, keeping(value, false))
		c.submit("1", transfer{"a", "b", 1})
		c.want("1", want)
	}
}

func TestAValueIsStoredOnlyIfItComesBack(t *testing.T) {
	const fault, raw = "failed: fault", "\xde\xad\xbe\xef"
	type rich struct {
		At      time.Time
		Hash    []byte
		Empty   []int `json:",omitempty"`
		Rate    float32
		ByTime  map[time.Time]int
		ByID    map[int]*account
		Meta    any
		Cents   int64  `json:",string"`
		Scratch string `json:"-"`
	}
	at := time.Date(2027, 1, 4, 9, 0, 0, 0, time.FixedZone("", 5400))
	t.Run("a little of everything", storing(rich{at, []byte(raw), []int{}, 0.1, map[time.Time]int{at: 1}, map[int]*account{-1: {5}, 2: nil}, []any{7, account{5}}, 1 << 62, "x"}, "done"))
	t.Run("text that is not UTF-8", storing(cardID{raw}, fault))
	t.Run("such text as a key", storing(map[string]int{raw: 1}, fault))
	t.Run("such text in an any", storing[any]([]any{cardID{raw}}, fault))
	t.Run("a large number in an any", storing(map[string]any{"account": 9007199254740993}, fault))
	t.Run("two fields of one name in an any", storing[any](twoIDs{cardID{"c"}, accountID{"a"}}, fault))
	t.Run("an unexported field in an any", storing[any](struct{ cents int }{5}, fault))
	t.Run("a number that a later build would round", readAs[float32](int64(16_777_217), fault))
	t.Run("a number that it would not", readAs[float32](int64(16_777_216), "done"))
}

func TestNeitherACallNorANoteIsChangedOnItsWayOut(t *testing.T) {
	type letter struct {
		Text string
		// This can be written, and never read back.
		Sender fmt.Stringer
	}
	mail := once.NewCall[letter, verdict]("mail")
	c := start(t, once.App[transfer]{Calls: []once.AnyCall{mail}, Run: func(t *once.Task, r transfer) error {
		t.Note("initial", r.To[:1])
		mail.Start(t, letter{r.From[:1], time.Second})
		return nil
	}})
	for id, request := range map[string]transfer{"call": {"é", "b", 1}, "note": {"a", "é", 1}} {
		c.submit(id, request)
		c.want(id, "failed: fault")
	}
	c.submit("whole", transfer{"a", "b", 1})
	c.wantSent("mail", `{"Text":"a","Sender":1000000000}`)
}

type everything struct {
	Text   string             `json:"text,omitempty"`
	Meta   any                `json:"meta,omitempty"`
	Lines  map[int]int        `json:"lines,omitempty"`
	Hosts  map[netip.Addr]int `json:"hosts,omitempty"`
	Pair   [2]int64           `json:"pair,omitzero"`
	Rate   float64            `json:"rate,omitempty"`
	Small  float32            `json:"small,omitempty"`
	Quoted float64            `json:"quoted,omitempty,string"`
	Hash   []byte             `json:"hash,omitempty"`
	At     time.Time          `json:"at,omitzero"`
	Number json.Number        `json:"number,omitempty"`
}

func TestARequestOrAReplyIsReadExactlyOrRefused(t *testing.T) {
	ask := once.NewCall[posting, everything]("shop")
	app := (&once.App[everything]{Name: "a", Calls: []once.AnyCall{ask}, Run: func(*once.Task, everything) error { return nil }}).Definition()
	for members, good := range map[string]bool{
		`"text":"\ud83d\ude00 \\ud83d \u00e9", "rate": 1.50, "small":0.1, "pair":[5,6], "hash":"YQ==", "quoted":"2.5"`: true,
		`"text":"", "rate":0e5, "lines":{"-1":0}, "at":"2027-01-04T09:00:00.500+00:00", "number":9007199254740993`:     true,
		`"meta":{"a":[1e3,null,{"b":true}]}, "hosts":{"::1":1}`:                                                        true,

		`"text":"ann\ud83d"`:                  false,
		`"text":"\ude00\ud83d"`:               false,
		`"meta":{"account":9007199254740993}`: false,
		`"meta":[{"a":1,"a":2}]`:              false,
		`"lines":{"1":5,"01":7}`:              false,
		`"lines":{"+1":5}`:                    false,
		`"hosts":{"::1":1,"0::1":2}`:          false,
		`"pair":[5]`:                          false,
		`"pair":[5,6,7]`:                      false,
		`"rate":1e-400`:                       false,
		`"small":1234567.89`:                  false,
		`"quoted":"9007199254740993"`:         false,
		`"hash":"YR=="`:                       false,
	} {
		text := []byte("{" + members + "}")
		_, requestErr := app.Parse("t", "1", text)
		if replyErr := app.Rules.CheckReply(0, text); (requestErr == nil) != good || (replyErr == nil) != good {
			t.Errorf("%s gave %v as a request, and %v as a reply", text, requestErr, replyErr)
		}
	}
	if err := app.Rules.CheckReply(0, []byte(`{"rate":0.10000000000000001}`)); err != nil {
		t.Errorf("a float that is written to 17 digits gave %v", err)
	}
}

func TestAValuesOwnEncodingIsTrustedOnlyWhereItStandsForThatValue(t *testing.T) {
	type dated struct {
		time.Time
		Cents int64
	}
	type priced struct {
		Total  *big.Int
		Lines  []big.Int
		ByItem map[string]big.Int
		Any    any
	}
	five := *big.NewInt(5)
	for name, c := range map[string]struct {
		value any
		whole bool
	}{
		"by a pointer, or in a list":   {priced{Total: &five, Lines: []big.Int{five}, Any: &five}, true},
		"a time that is only embedded": {struct{ time.Time }{time.Unix(5, 0)}, true},
		"a map that can't be decoded":  {map[string]oneWay{"a": {5}}, true},
		"a copy":                       {five, false},
		"in a map":                     {priced{ByItem: map[string]big.Int{"tea": five}}, false},
		"in an any":                    {priced{Any: five}, false},
		"embedded beside a field":      {dated{Cents: 5}, false},
		"text beside one that can't be decoded": {struct {
			First oneWay
			Text  string
		}{oneWay{5}, "\xff"}, false},
	} {
		t.Run(name, func(t *testing.T) {
			cell := start(t, once.App[transfer]{Run: func(t *once.Task, _ transfer) error { t.Note("value", c.value); return nil }})
			cell.submit("1", transfer{"a", "b", 1})
			if record := cell.record("1"); (record.Fault == "") != c.whole {
				t.Errorf("it has the notes %s, and the fault %q", record.Notes, record.Fault)
			}
		})
	}
}

// oneWay can't read what it writes.
type oneWay struct{ cents int }

func (o oneWay) MarshalJSON() ([]byte, error) { return json.Marshal(o.cents) }
func (*oneWay) UnmarshalJSON([]byte) error    { return errors.ErrUnsupported }
