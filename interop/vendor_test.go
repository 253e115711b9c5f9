//go:build interop

package interop

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"larchfield.example/unidose/internal/core/outside"
	"larchfield.example/unidose/internal/lab/systems"
)

const vendorSecret = "s3cr3t-of-the-vendor"

type members = map[string]any

// A vendor serves the API that deploy/mapping.toml describes. It knows nothing of our envelope, and
// performs every request that it gets, unless that has a key which it has seen.
type vendor struct {
	// dir gets its records, as action logs.
	dir string

	mu     sync.Mutex
	random *rand.Rand
	models map[string]outside.Model
	// tokens has when each expires.
	tokens map[string]time.Time
	// byKey has nil for a request that is under way.
	byKey     map[string]*result
	dispenses map[string][]members
	counts    map[string]int
}

type result struct {
	status int
	body   members
}

func newVendor(dir string) *vendor {
	v := &vendor{
		dir: dir, random: rand.New(rand.NewPCG(1, 1)), models: map[string]outside.Model{}, counts: map[string]int{},
		tokens: map[string]time.Time{"Bearer " + vendorSecret: time.Now().Add(time.Hour)}, byKey: map[string]*result{}, dispenses: map[string][]members{},
	}
	for name, model := range systems.Models {
		v.models[name] = model(outside.Settings{"stock": 4})
	}
	return v
}

func (v *vendor) log(system string) string { return filepath.Join(v.dir, system+".jsonl") }

func (v *vendor) locked(work func()) {
	v.mu.Lock()
	defer v.mu.Unlock()
	work()
}

func (v *vendor) handler() http.Handler {
	mux := http.NewServeMux()
	route := func(pattern string, serve func(*http.Request) result) {
		mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
			reference := referenceOf(r)
			answer := serve(r)
			body := members{"reference": reference}
			maps.Copy(body, answer.body)
			if w.Header().Set("Content-Type", "application/json"); answer.status == http.StatusTooManyRequests {
				w.Header().Set("Retry-After", "1")
			}
			w.WriteHeader(answer.status)
			json.NewEncoder(w).Encode(body)
		})
	}
	route("POST /oauth2/token", v.issueToken)
	route("GET /api/v2/dispenses", v.flaky(v.search))
	route("GET /api/v2/catalog/{ndc}", v.flaky(v.keyed("formulary")))
	route("POST /api/v2/stations/{station}/dispenses", v.flaky(v.keyed("cabinet")))
	route("POST /api/v2/patients/{mrn}/charges", v.flaky(v.keyed("billing")))
	route("POST /api/v2/stations/{station}/ledger", v.flaky(v.keyed("register")))
	return mux
}

// referenceOf leaves the request's body to be read again.
func referenceOf(r *http.Request) string {
	text, _ := io.ReadAll(r.Body)
	r.Body = io.NopCloser(bytes.NewReader(text))
	var body struct{ Reference string }
	json.Unmarshal(text, &body)
	return cmp.Or(body.Reference, r.URL.Query().Get("reference"))
}

func (v *vendor) issueToken(r *http.Request) result {
	if _, secret, _ := r.BasicAuth(); secret != vendorSecret {
		return result{http.StatusUnauthorized, members{"error": "invalid_client"}}
	}
	const life = 8
	token := fmt.Sprint(vendorSecret, rand.Uint64())
	v.locked(func() { v.tokens["Bearer "+token] = time.Now().Add(life * time.Second); v.counts["tokens"]++ })
	return result{http.StatusOK, members{"access_token": token, "token_type": "Bearer", "expires_in": life}}
}

// flaky fails 3% of the requests, some before they are performed and some after. nginx makes a 502 of a broken connection.
func (v *vendor) flaky(serve func(*http.Request) result) func(*http.Request) result {
	faults := []string{"429", "500 before", "502 before", "500 after", "502 after"}
	return func(r *http.Request) result {
		var fault string
		v.locked(func() {
			if time.Now().After(v.tokens[r.Header.Get("Authorization")]) {
				fault = "401"
			} else if v.random.Float64() < 0.03 {
				fault = faults[v.random.IntN(len(faults))]
			}
			v.counts["requests "+fault]++
		})
		if fault == "" {
			return serve(r)
		}
		if strings.HasSuffix(fault, "after") {
			serve(r)
		}
		var status int
		if fmt.Sscan(fault, &status); status == http.StatusBadGateway {
			panic(http.ErrAbortHandler)
		}
		return result{status, members{"error": "try_later"}}
	}
}

// keyed takes 20 to 200 ms, and one time in 200 up to 7 s. nginx gives up after 5.
func (v *vendor) keyed(system string) func(*http.Request) result {
	return func(r *http.Request) (answer result) {
		call, request := ourRequest(system, r)
		key := r.Header.Get("Idempotency-Key")
		var latency time.Duration
		v.locked(func() {
			switch first, seen := v.byKey[key]; {
			case key == "" || !seen:
				if v.byKey[key], latency = nil, time.Duration(20+v.random.IntN(180))*time.Millisecond; v.random.IntN(200) == 0 {
					latency *= 35
					v.counts["slow"]++
				}
			case first == nil:
				answer = result{http.StatusConflict, members{"error": "in_progress"}}
				v.counts["repeats under way"]++
			default:
				answer = *first
				v.counts["repeats"]++
			}
		})
		if time.Sleep(latency); answer.status == 0 {
			v.locked(func() { answer = v.perform(system, call, request); v.byKey[key] = &answer })
		}
		return answer
	}
}

// ourRequest is what an operator's script would make of the vendor's record.
func ourRequest(system string, r *http.Request) (call string, _ []byte) {
	var body struct {
		Reference, NDC                  string
		Patient                         struct{ MRN string }
		Amount, DayTotal, Cents, OnHand int
	}
	if system == "formulary" {
		body.Reference, body.NDC = r.FormValue("reference"), r.PathValue("ndc")
	} else if json.NewDecoder(r.Body).Decode(&body) != nil {
		panic(http.ErrAbortHandler)
	}
	request := map[string]members{
		"formulary": {},
		"cabinet":   {"cabinet": r.PathValue("station"), "patient": body.Patient.MRN, "quantity": body.Amount, "daily_total": body.DayTotal},
		"billing":   {"patient": r.PathValue("mrn"), "amount_cents": body.Cents},
		"register":  {"cabinet": r.PathValue("station"), "patient": body.Patient.MRN, "quantity": body.Amount, "remaining": body.OnHand},
	}[system]
	request["hospital"], request["order_id"], request["drug"] = r.Header.Get("X-Facility"), strings.Split(body.Reference, ":")[3], body.NDC
	text, _ := json.Marshal(request)
	return body.Reference, text
}

func (v *vendor) perform(system, call string, request []byte) result {
	understood, err := v.models[system](request)
	if err != nil {
		return result{http.StatusBadRequest, members{"error": err.Error()}}
	}
	v.counts["performed"]++
	id, ours := v.counts["performed"], members{}
	json.Unmarshal(understood.Perform(), &ours)
	answer := result{http.StatusCreated, members{"line": ours["entry"]}}
	switch {
	case ours["listed"] == true:
		answer = result{http.StatusOK, members{
			"limits": members{"daily": ours["max_daily"]}, "conflicts": ours["interacts"], "scheduled": ours["controlled"], "unitPrice": ours["price_cents"],
		}}
	case ours["listed"] == false:
		answer, ours = result{http.StatusNotFound, members{"error": "unknown_item"}}, members{"listed": false}
	case ours["released"] == true:
		answer.body = members{"reference": call, "state": "released", "onHand": ours["remaining"]}
		v.dispenses[call] = append(v.dispenses[call], answer.body)
	case ours["released"] == false:
		answer = result{http.StatusConflict, members{"error": "out_of_stock", "onHand": ours["remaining"]}}
		v.counts["out of stock"]++
	}
	answer.body["id"], ours["ref"] = id, fmt.Sprint(id)
	reply, _ := json.Marshal(ours)
	log, err := os.OpenFile(v.log(system), os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o600)
	if err != nil {
		panic(err)
	}
	defer log.Close()
	json.NewEncoder(log).Encode(outside.Action{Call: call, Request: request, Reply: reply, AtUS: time.Now().UnixMicro()})
	return answer
}

func (v *vendor) search(r *http.Request) result {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.counts["lookups"]++
	return result{http.StatusOK, members{"items": append([]members{}, v.dispenses[r.FormValue("reference")]...)}}
}
