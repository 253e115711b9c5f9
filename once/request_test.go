package once_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"larchfield.example/unidose/once"
)

type parcel struct {
	To     address           `json:"to"`
	Grams  uint16            `json:"grams"`
	SentAt time.Time         `json:"sent_at"`
	Stops  []address         `json:"stops,omitempty"`
	Labels map[string]string `json:"labels,omitempty"`
	Size   *[3]int           `json:"size"`
}

type address struct {
	Town string `json:"town"`
}

var post = once.App[parcel]{
	Name: "post", Words: once.Words{Tenant: "shop", Task: "parcel"},
	Run: func(*once.Task, parcel) error { return nil },
	Check: func(p parcel) error {
		switch p.Grams {
		case 0:
			return &once.FieldError{Field: "grams", Problem: "must be above zero"}
		case 13:
			return errors.New("it is unlucky")
		case 666:
			panic("a secret of the client's")
		}
		return nil
	},
}

func TestTheDefaultParserGuessesNothingAndNamesWhatItRefuses(t *testing.T) {
	const good = `{"to":{"town":"Ely"},"grams":5,"sent_at":"2027-01-04T08:00:00Z"}`
	edit := func(old, new string) string { return strings.Replace(good, old, new, 1) }
	add := func(member string) string { return edit("{", "{"+member+",") }
	for body, want := range map[string]string{
		good:                                    "",
		" " + good + "\n":                       "",
		add(`"shop":"s1","parcel_id":"p1"`):     "",
		add(`"size":null,"stops":[]`):           "",
		add(`"size":[1,2,3],"labels":{"a":""}`): "",

		add(`"dry_run":true`):                 "dry_run is not a known field",
		add(`"Grams":6`):                      "Grams is not a known field",
		add(`"grams":6`):                      "grams is given twice",
		add(`"gram\u0073":6`):                 "grams is given twice",
		add(`"shop":"s2"`):                    "shop differs from the one in the path",
		add(`"labels":{"a":"1","a":"2"}`):     "labels.a is given twice",
		add(`"stops":[{"town":"a"},{}]`):      "stops[1].town is required",
		add(`"size":[1,2,3,4]`):               "size has the wrong length",
		edit(`"Ely"`, `"Ely","TOWN":"Bath"`):  "to.TOWN is not a known field",
		edit(`"Ely"`, `"Ely","shop":"s1"`):    "to.shop is not a known field",
		edit(`"grams":5,`, ""):                "grams is required",
		edit(":5,", ":null,"):                 "grams must not be null",
		edit(":5,", `:"5",`):                  "grams has the wrong type",
		edit(":5,", ":5.5,"):                  "grams has the wrong type",
		edit(":5,", ":65536,"):                "grams has the wrong type",
		edit("T08", " 08"):                    "sent_at has the wrong type",
		edit("Ely", "\xff"):                   "body must be one JSON object",
		good + good:                           "body must be one JSON object",
		good + ",":                            "body must be one JSON object",
		"[" + good + "]":                      "body must be one JSON object",
		"":                                    "body must be one JSON object",
		edit("Ely", strings.Repeat("x", 4e4)): "body can't be stored",

		edit(":5,", ":0,"):   "grams must be above zero",
		edit(":5,", ":13,"):  "body is refused: it is unlucky",
		edit(":5,", ":666,"): "body could not be read",
	} {
		_, err := post.Definition().Parse("s1", "p1", []byte(body))
		bad, refused := errors.AsType[*once.FieldError](err)
		if want == "" && err != nil || want != "" && (!refused || !strings.HasPrefix(bad.Error(), want)) {
			t.Errorf("%.200s got %v, want %q", body, err, want)
		}
	}
}

func TestAPanicInAnApplicationsOwnParserRefusesOnlyThatRequest(t *testing.T) {
	app := post
	app.Parse = func(_, _ string, body []byte) (parcel, error) { return parcel{Grams: uint16(body[0])}, nil }
	_, err := app.Definition().Parse("s1", "p1", nil)
	if _, refused := errors.AsType[*once.FieldError](err); !refused {
		t.Errorf("got %v", err)
	}
}

func TestARequestsFieldCannotBeNamedLikeOneOfItsRecords(t *testing.T) {
	type nested struct{ State string }
	wantClash[struct{ Position int }](t)
	wantClash[struct{ Tenant string }](t)
	wantClash[struct{ nested }](t)
	wantClash[struct {
		ID string `json:"task_id"`
	}](t)
}

func TestARequestsFieldCannotBeNamedLikeOneOfItsEvents(t *testing.T) {
	type request struct{ Kind string }
	application := once.App[request]{Name: "test", Run: func(*once.Task, request) error { return nil }}
	withEvents := application
	application.Definition()
	defer func() {
		if text, _ := recover().(string); !strings.Contains(text, "its event has one") {
			t.Errorf("it was met with %q", text)
		}
	}()
	withEvents.Event = func(_ request, state string) string { return state }
	withEvents.Definition()
}

func wantClash[R any](t *testing.T) {
	defer func() {
		if text, _ := recover().(string); !strings.Contains(text, "its record has one") {
			t.Errorf("%T was met with %q", *new(R), text)
		}
	}()
	(&once.App[R]{Name: "test", Run: func(*once.Task, R) error { return nil }}).Definition()
}

func TestANoteCannotBeNamedLikeAFieldOfTheRequest(t *testing.T) {
	type request struct{ Total int }
	c := start(t, once.App[request]{Run: func(t *once.Task, _ request) error {
		t.Note("total", 1)
		return nil
	}})
	c.submit("1", request{})
	c.want("1", "failed: fault")
}
