//go:build interop

package interop

import (
	"net/http"
	"testing"
	"time"

	"larchfield.example/unidose/client"
	"larchfield.example/unidose/internal/ops/operator"
	"larchfield.example/unidose/internal/setup/access"
	"larchfield.example/unidose/internal/setup/config"
)

// await repeats an attempt until it succeeds.
func await(t *testing.T, what string, attempt func() bool) {
	t.Helper()
	for ctx := patient(t); !attempt(); time.Sleep(100 * time.Millisecond) {
		if ctx.Err() != nil {
			t.Fatalf("gave up waiting for %s", what)
		}
	}
}

// withNoSettling leaves the cabinet's doubts to people, or to its late replies.
func withNoSettling(t *testing.T, deadline time.Duration) func(*config.Deployment) {
	return func(d *config.Deployment) {
		cabinet, err := d.System("cabinet")
		must(t, err)
		cabinet.Settle, d.Tasks.Deadline.Duration = false, deadline
	}
}

func TestAnOverrideThatCannotBeCheckedAgainIsNotSpentInChromium(t *testing.T) {
	t.Parallel()
	var bo string
	s := startCell(t, withNoSettling(t, 2*patience), func(d *config.Deployment) {
		var err error
		bo, err = access.Issue(d.App, d.Dir, "bo", []string{"h017"}, []access.Role{access.Resolving})
		must(t, err)
	})
	must(t, s.place(t, wardOrder("o-first", "p-dee", "d0003", 1))) // A shim that has yet to connect would send no call.
	must(t, s.place(t, wardOrder("o-five", "p-ada", "d0035", 5)))
	s.browse(t, scene{"ward.cjs", "unchecked", map[string]func(){
		"hang another dose": func() {
			must(t, s.Pause("standin-cabinet"))
			go s.client.Place(t.Context(), wardOrder("o-one", "p-ada", "d0035", 1))
			s.awaitState(t, "o-one", client.InDoubt)
		},
		"let the cabinet answer": func() {
			must(t, s.Resume("standin-cabinet"))
			s.awaitState(t, "o-one", client.Dispensed)
		},
	}}, bo)
}

func TestAnOrderThatIsPastOverridingSaysSoInChromium(t *testing.T) {
	t.Parallel()
	s, _, bo := startWard(t, patience)
	old := wardOrder("o-old", "p-ada", "d0035", 5)
	old.OrderedAt = time.Now().Add(15*time.Second - s.deployment.Tasks.Window.Duration)
	must(t, s.place(t, old))
	must(t, s.place(t, wardOrder("o-spent", "p-ben", "d0035", 5)))
	tooLittle := object{"why": "sepsis", "up_to": object{"dose_limit": 4}}
	must(t, s.client.DoAt(patient(t), s.leader(t).URL(), http.MethodPut, "/v1/hospitals/h017/orders/o-spent/override", tooLittle, nil))
	s.browse(t, scene{file: "ward.cjs", name: "lapsed"}, bo)
}

func TestWhatAFrozenCabinetLeftBehindIsShownInChromium(t *testing.T) {
	t.Parallel()
	const deadline, call = 10 * time.Second, "a:2:h017:o-hung:cabinet:1"
	s := startCell(t, withNoSettling(t, deadline))
	must(t, s.place(t, wardOrder("o-first", "p-dee", "d0003", 1)))
	person, err := operator.Connect(s.deployment, s.token, 1)
	must(t, err)
	defer person.Close()
	s.browse(t, scene{"ward.cjs", "aftermath", map[string]func(){
		"give up a call to the frozen cabinet": func() {
			must(t, s.Pause("standin-cabinet"))
			s.placeUntil(t, "o-hung", "p-ada", "c-ward7", client.InDoubt)
			await(t, "the deadline", func() bool {
				var doubts []struct {
					IfVoid string `json:"if_void"`
				}
				return s.client.DoAt(patient(t), s.leader(t).URL(), http.MethodGet, "/v1/doubts", nil, &doubts) == nil && len(doubts) == 1 && doubts[0].IfVoid == "fails"
			})
			_, err := operator.Resolve(patient(t), s.deployment.App, person, operator.Finding{Call: call, Why: "the bin looked full"})
			must(t, err)
			s.awaitState(t, "o-hung", client.Failed)
		},
		"let it answer, and close the incident": func() {
			must(t, s.Resume("standin-cabinet"))
			await(t, "the incident", func() bool {
				open, _ := person.Incidents(patient(t), false)
				return len(open) == 1
			})
			must(t, s.client.DoAt(patient(t), s.leader(t).URL(), http.MethodPost, "/v1/incidents/closures", object{"call": call, "why": "told the ward"}, nil))
			must(t, s.place(t, wardOrder("o-next", "p-ben", "d0004", 1)))
		},
	}}, s.token)
}
