package trial_test

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"larchfield.example/unidose/internal/node/zcall"
	"larchfield.example/unidose/internal/ops/cli"
	"larchfield.example/unidose/once/er7"
	"larchfield.example/unidose/once/mllp"
	"larchfield.example/unidose/pharmacy"
)

const billsMapping = `unshared = true
headers = {Authorization = "Bearer hunter2"}
idempotency = {header = "Key", kept = "1h"}
[call.billing]
method = "POST"
path = "/charges/{patient}"
body = {call = "{call}"}
reply = [{status = [200], fields = {ref = "/reply/ref"}}]
lookup = {path = "/charges?call={call}", reply = [{status = [200], when = {"/found" = true}, fields = {ref = "/ref"}}]}
`

const bill = `{"hospital":"h1","order_id":"o1","patient":"p1","drug":"d1","amount_cents":5}`

// A biller speaks both our envelope and that mapping, and has one flaw or none.
type biller struct {
	flaw string

	mu        sync.Mutex
	performed int
	// refs has 0 for a call that is void.
	refs map[string]int
}

func (b *biller) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var asked struct{ Call, Settle string }
	json.NewDecoder(r.Body).Decode(&asked)
	call := cmp.Or(asked.Call, asked.Settle, r.FormValue("call"))
	b.mu.Lock()
	defer b.mu.Unlock()
	ref, known := b.refs[call]
	switch {
	case r.Method == http.MethodGet:
		fmt.Fprintf(w, `{"found":%v,"ref":"%d"}`, known || b.flaw == "finds any call", ref)
		return
	case strings.HasPrefix(asked.Settle, "store:") && b.flaw == "repeats the id":
		fmt.Fprintf(w, `{"call":%q,"reply":{"ref":%[1]q}}`, call)
		return
	case strings.HasPrefix(asked.Settle, "store:") && b.flaw != "has no store":
		ref = -1
	case asked.Settle != "" && ref == 0:
		b.refs[call] = 0
		fmt.Fprintf(w, `{"call":%q,"void":true}`, call)
		return
	case known && ref == 0 && b.flaw != "forgets voids":
		w.WriteHeader(http.StatusConflict)
		return
	case ref == 0, b.flaw == "ignores keys":
		b.work()
		b.performed++
		ref, b.refs[call] = b.performed, b.performed
	}
	fmt.Fprintf(w, `{"call":%q,"reply":{"ref":"%d"}}`, call, ref)
}

func (b *biller) work() {
	if b.flaw == "overlooks calls under way" {
		b.mu.Unlock()
		defer b.mu.Lock()
	}
	time.Sleep(400 * time.Millisecond)
}

func unidose(args ...string) string {
	var out strings.Builder
	root := (&cli.Program{App: pharmacy.Definition}).Root()
	root.SetOut(&out)
	root.SetErr(&out)
	root.SetArgs(args)
	root.SilenceUsage = true
	root.Execute()
	return out.String()
}

// try makes a deployment whose billing is at that address. With the protocol rest, it has the mapping.
func try(t *testing.T, at net.Addr, protocol, mapping string, args ...string) string {
	dir := t.TempDir()
	file := filepath.Join(dir, "bills.toml")
	if err := os.WriteFile(file, []byte(mapping), 0o600); err != nil {
		t.Fatal(err)
	}
	out := unidose("init", dir, "--outside", "billing="+at.String()+","+strings.Replace(protocol, "rest", "rest="+file, 1))
	return out + unidose(append([]string{"try", dir, "--system", "billing", "--patience=1m"}, args...)...)
}

func TestATrialFindsEachFalseAbility(t *testing.T) {
	for _, c := range []struct {
		protocol, flaw, request, flag, want string
		performed                           int
	}{
		{"rest", "", bill, "--perform=false", "REAL ACTIONS", 0},
		{"rest", "", `{"hospital":"h1"}`, "--perform", "it lacks order_id", 0},
		{"rest", "", bill, "--perform", "Nothing was found wrong", 2},
		{"rest", "ignores keys", bill, "--perform", "FAILED: the two replies have different refs", 4},
		{"rest", "overlooks calls under way", bill, "--perform", "FAILED: the two replies have different refs", 3},
		{"rest", "finds any call", bill, "--perform", "FAILED: it found a call that was never sent", 2},
		{"http,settle", "", bill, "--perform", "Nothing was found wrong", 4},
		{"http,settle,store", "", bill, "--perform", "Nothing was found wrong", 4},
		{"http,settle,store", "has no store", bill, "--perform", "FAILED: it gave no name", 4},
		{"http,settle,store", "repeats the id", bill, "--perform", "FAILED: it gave two different names", 4},
		{"http,store", "", bill, "--perform", "store: it needs settle", 0},
		{"http,settle", "forgets voids", bill, "--perform", "FAILED: the call was declared void, and yet performed", 5},
		{"http,settle", "overlooks calls under way", bill, "--perform", "FAILED: the call was declared void, and yet performed", 4},
	} {
		t.Run(c.protocol+" "+c.flaw, func(t *testing.T) {
			t.Parallel()
			b := &biller{flaw: c.flaw, refs: map[string]int{}}
			server := httptest.NewServer(b)
			out := try(t, server.Listener.Addr(), c.protocol, billsMapping, c.request, c.flag)
			if server.Close(); !strings.Contains(out, c.want) || strings.Contains(out, "hunter2") || b.performed > c.performed {
				t.Errorf("it performed %d, and said:\n%s", b.performed, out)
			}
		})
	}
}

func TestATrialChecksEcho(t *testing.T) {
	const found, charged = `{"found":FOUND,"ref":"1"}`, `{"call":"CALL","reply":{"ref":"1"}}`
	for name, c := range map[string]struct{ first, again, lookup, want string }{
		"it holds":          {charged, charged, found, "Nothing was found wrong"},
		"a reply lacks it":  {`{"reply":{"ref":"1"}}`, charged, found, "does not repeat the call's id"},
		"a repeat lacks it": {charged, `{"reply":{"ref":"1"}}`, found, "of them did not"},
		"a miss is a reply": {charged, charged, `{"call":"CALL","found":FOUND,"ref":"1","reply":{"ref":"1"}}`, "Nothing was found wrong"},
	} {
		var seen sync.Map
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			call, body := cmp.Or(r.Header.Get("Key"), r.FormValue("call")), c.first
			_, known := seen.Load(call)
			if r.Method == http.MethodGet {
				body = strings.Replace(c.lookup, `"found":FOUND`, fmt.Sprintf(`"found":%v,"of":"CALL"`, known), 1)
			} else if seen.Store(call, nil); known {
				body = c.again
			}
			fmt.Fprint(w, strings.ReplaceAll(body, "CALL", call))
		}))
		echoed := strings.NewReplacer("unshared = true", `echo = "/call"`, `"/found" = true`, `"/found" = true, "/of" = "{call}"`).Replace(billsMapping)
		out := try(t, server.Listener.Addr(), "rest", echoed, bill, "--perform")
		if server.Close(); !strings.Contains(out, c.want) {
			t.Errorf("%s: it said:\n%s", name, out)
		}
	}
}

func TestATrialPassesALookupByHospitalAndOrder(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprintf(w, `{"found":%v,"ref":"1","reply":{"ref":"1"}}`, r.FormValue("order") == "h1/o1")
	}))
	defer server.Close()
	byOrder := strings.Replace(billsMapping, "?call={call}", "?order={hospital}/{order_id}", 1)
	if out := try(t, server.Listener.Addr(), "rest", byOrder, bill, "--perform"); !strings.Contains(out, "Nothing was found wrong") {
		t.Error(out)
	}
}

func TestATrialReadsOnAfterAReceipt(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	go func() {
		socket, err := listener.Accept()
		if err != nil {
			return
		}
		defer socket.Close()
		frame, _ := mllp.NewReader(socket, 1<<16).Next()
		message, _ := er7.Parse(frame)
		answer, _ := zcall.EncodeAnswer(message.Header(), zcall.CallOf(message), []byte(`{"ref":"1"}`))
		_, _ = socket.Write(mllp.Append(mllp.Append(nil, er7.Acknowledge(message.Header(), er7.CA, "")), answer))
	}()
	if out := try(t, listener.Addr(), "mllp", "", bill, "--perform"); !strings.Contains(out, "Nothing was found wrong") {
		t.Error(out)
	}
}
