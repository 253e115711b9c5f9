package gate_test

import (
	"context"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"larchfield.example/unidose/internal/node/gate"
)

const mib = 1 << 20

var limits = gate.Limits{Strangers: 10, StrangerBytes: mib, Grace: time.Second, Patience: time.Hour, MemberBytes: 16 * mib}

// A port is a gate in front of connections in memory.
type port struct {
	net.Listener // only for the methods that are never called
	t            *testing.T
	gate         *gate.Listener
	queue        chan net.Conn
}

func (p *port) Accept() (net.Conn, error) { return <-p.queue, nil }
func (p *port) Addr() net.Addr            { return &net.TCPAddr{} }

func withPort(t *testing.T, test func(*testing.T, *port)) {
	synctest.Test(t, func(t *testing.T) {
		p := &port{t: t, queue: make(chan net.Conn, 1)}
		p.gate = gate.Guard(p, limits)
		test(t, p)
	})
}

// A visitor is both ends of a connection. The server's end reads all that it is sent.
type visitor struct {
	*gate.Conn
	client net.Conn
	cutOff atomic.Bool
}

func (p *port) connect() *visitor {
	client, server := net.Pipe()
	p.queue <- server
	accepted, _ := p.gate.Accept()
	v := &visitor{Conn: gate.Of(accepted), client: client}
	p.t.Cleanup(func() { v.Close() })
	go func() {
		_, _ = io.Copy(io.Discard, accepted)
		v.cutOff.Store(true)
	}()
	return v
}

func (p *port) member(name string) *visitor {
	v := p.connect()
	v.Admit(name)
	return v
}

func (v *visitor) send(bytes int) *visitor {
	_, _ = v.client.Write(make([]byte, bytes))
	synctest.Wait()
	return v
}

func (v *visitor) gone() bool {
	synctest.Wait()
	return v.cutOff.Load()
}

func TestASilentFloodCostsOnlyItsOwnOldestConnections(t *testing.T) {
	withPort(t, func(t *testing.T, p *port) {
		member, handshaking, oldest := p.member("ehr"), p.connect().send(100), p.connect()
		var newest *visitor
		for range 100 {
			newest = p.connect()
		}
		if !oldest.gone() || newest.gone() || member.gone() || handshaking.gone() {
			t.Errorf("gone: oldest %t, newest %t, member %t, handshaking %t", oldest.gone(), newest.gone(), member.gone(), handshaking.gone())
		}
	})
}

func TestNewcomersWaitRatherThanPushOutAStrangerWithinItsGrace(t *testing.T) {
	withPort(t, func(t *testing.T, p *port) {
		honest := p.connect()
		time.AfterFunc(limits.Grace*9/10, func() { honest.Admit("ehr") })
		for range 100 {
			p.connect()
		}
		if honest.gone() {
			t.Error("it was evicted before it could authenticate")
		}
	})
}

func TestAStrangerIsCutOffWhenPatienceEndsAndAMemberIsNot(t *testing.T) {
	withPort(t, func(t *testing.T, p *port) {
		stranger, member := p.connect(), p.member("ehr")
		ctx := gate.WithConn(context.Background(), stranger.Conn)
		time.Sleep(2 * limits.Patience)
		if !stranger.gone() || ctx.Err() == nil || member.gone() {
			t.Errorf("stranger gone: %t, its work ended: %v, member gone: %t", stranger.gone(), ctx.Err(), member.gone())
		}
	})
}

func TestStrangersWhoSendMuchAreEvictedBeforeOneWhoSendsLittle(t *testing.T) {
	withPort(t, func(t *testing.T, p *port) {
		light := p.connect().send(3 << 10)
		heavy := []*visitor{p.connect(), p.connect(), p.connect()}
		for _, v := range heavy {
			time.Sleep(time.Second)
			v.send(30 << 10)
		}
		if time.Sleep(time.Second); light.gone() || !heavy[0].gone() || heavy[2].gone() {
			t.Errorf("gone: light %t, first heavy %t, last heavy %t", light.gone(), heavy[0].gone(), heavy[2].gone())
		}
	})
}

func TestOneTokensConnectionsCannotPushOutAnothers(t *testing.T) {
	withPort(t, func(t *testing.T, p *port) {
		quiet, idle, busy := p.member("quiet"), p.member("loud"), p.member("loud")
		for range 1000 {
			p.member("loud")
			busy.Hold(100)
			busy.Release(100)
		}
		if quiet.Hold(mib / 2); quiet.gone() || quiet.Crowded() || busy.gone() || !idle.gone() {
			t.Errorf("quiet: gone %t, crowded %t; loud's gone: busy %t, idle %t", quiet.gone(), quiet.Crowded(), busy.gone(), idle.gone())
		}
	})
}

func TestIdleConnectionsAreEvictedAndDoNotGetTheirTokenRefused(t *testing.T) {
	for name, idle := range map[string]func(*visitor){
		"HTTP/2":      func(v *visitor) { v.Enlarge(24 << 10) },
		"after pings": func(v *visitor) { v.send(4 << 10) },
	} {
		withPort(t, func(t *testing.T, p *port) {
			first := p.member("ward")
			for range 400 {
				idle(p.member("ward"))
			}
			last := p.member("ward")
			if last.Hold(mib / 2); last.Crowded() || last.gone() || !first.gone() {
				t.Errorf("%s: the last is crowded %t and gone %t, and the first gone %t", name, last.Crowded(), last.gone(), first.gone())
			}
			if last.Hold(mib); !last.Crowded() {
				t.Errorf("%s: its work is no longer counted", name)
			}
		})
	}
}

func TestATokenIsRefusedMoreAtHalfOfThePortAndEvictedAtAllOfIt(t *testing.T) {
	withPort(t, func(t *testing.T, p *port) {
		quiet, loud := p.member("quiet"), p.member("loud")
		if loud.Hold(7 * mib); loud.Crowded() {
			t.Error("it is crowded below half")
		}
		if loud.Hold(2 * mib); !loud.Crowded() || loud.gone() || quiet.Crowded() {
			t.Errorf("above half: crowded %t, gone %t, the other crowded %t", loud.Crowded(), loud.gone(), quiet.Crowded())
		}
		if loud.Hold(8 * mib); !loud.gone() || quiet.gone() {
			t.Errorf("above all: gone %t, the other gone %t", loud.gone(), quiet.gone())
		}
		loud.Release(17 * mib) // Its handlers end only now, and must not be credited twice.
		if quiet.Hold(9 * mib); !quiet.Crowded() {
			t.Error("the books are out")
		}
	})
}

func TestAFloodOfReadsOrMistakesSlowsNeitherOrdersNorAnotherToken(t *testing.T) {
	withPort(t, func(t *testing.T, p *port) {
		timeOf := func(v *visitor, requests int, method string, status int) time.Duration {
			door := gate.Meter(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(status) }))
			request, began := httptest.NewRequestWithContext(gate.WithConn(t.Context(), v.Conn), method, "/", nil), time.Now()
			for range requests {
				door.ServeHTTP(httptest.NewRecorder(), request)
			}
			return time.Since(began)
		}
		loud, quiet, stranger := p.member("loud"), p.member("quiet"), p.connect()
		for name, took := range map[string]time.Duration{
			"reads":                 timeOf(loud, 5000, http.MethodGet, http.StatusOK),
			"mistakes":              timeOf(loud, 5000, http.MethodPut, http.StatusForbidden),
			"a stranger's requests": timeOf(stranger, 5000, http.MethodGet, http.StatusOK),
		} {
			if took < time.Second {
				t.Errorf("5,000 %s took only %v", name, took)
			}
		}
		if took := timeOf(loud, 5000, http.MethodPut, http.StatusOK) + timeOf(quiet, 100, http.MethodGet, http.StatusOK); took != 0 {
			t.Errorf("orders, and another token's reads, waited %v", took)
		}
	})
}

func TestATokenThatHasThePortToItselfReadsAtFullSpeedUntilItOrders(t *testing.T) {
	withPort(t, func(t *testing.T, p *port) {
		door := gate.Meter(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodPut {
				<-r.Context().Done()
			}
		}))
		ctx, endOrder := context.WithCancel(gate.WithConn(t.Context(), p.member("checker").Conn))
		defer endOrder()
		timeReads := func() time.Duration {
			request, began := httptest.NewRequestWithContext(ctx, http.MethodGet, "/", nil), time.Now()
			for range 5000 {
				door.ServeHTTP(httptest.NewRecorder(), request)
			}
			return time.Since(began)
		}
		if took := timeReads(); took != 0 {
			t.Errorf("with nobody to give way to, 5,000 reads waited %v", took)
		}
		go door.ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, http.MethodPut, "/", nil))
		synctest.Wait()
		if took := timeReads(); took < time.Second {
			t.Errorf("beside an order, 5,000 reads took only %v", took)
		}
	})
}

func TestMembersMayUseTheStrangersPlacesUntilStrangersCome(t *testing.T) {
	withPort(t, func(t *testing.T, p *port) {
		quiet, loud := p.member("quiet"), p.member("loud")
		if loud.Hold(limits.MemberBytes); loud.gone() {
			t.Fatal("it was evicted while the strangers' places stood empty")
		}
		for range limits.Strangers {
			p.connect()
		}
		if quiet.Hold(1); !loud.gone() || quiet.gone() {
			t.Errorf("with every place taken: the borrower gone %t, the other gone %t", loud.gone(), quiet.gone())
		}
	})
}

func TestATokenPaysForItsOwnFloodHoweverManyConnectionsItHas(t *testing.T) {
	withPort(t, func(t *testing.T, p *port) {
		var paid atomic.Int64
		for range 100 {
			loud := p.member("loud")
			defer loud.Conn.Close()
			go func() {
				for paid.Load() >= 0 {
					loud.Charge(10 * time.Millisecond)
					loud.Pay()
					paid.Add(int64(10 * time.Millisecond))
				}
			}()
		}
		quiet := p.member("quiet")
		time.Sleep(9 * time.Second)
		if got := time.Duration(paid.Load()); got > 10*gate.WastePerSecond() {
			t.Errorf("the flood got %v of work done in 9 s", got)
		}
		began := time.Now()
		quiet.Charge(2 * time.Millisecond)
		if quiet.Pay(); time.Since(began) > 50*time.Millisecond {
			t.Errorf("another token waited %v to pay a small debt", time.Since(began))
		}
		paid.Store(math.MinInt64)
		time.Sleep(time.Minute)
	})
}

func TestOthersIdleConnectionsGiveWayToATokensWork(t *testing.T) {
	for _, tokens := range []int{1, 20} {
		withPort(t, func(t *testing.T, p *port) {
			for i := range 500 {
				p.member(fmt.Sprint("reports", i%tokens))
			}
			ehr := p.member("ehr")
			if ehr.Hold(7 * mib); ehr.Crowded() || ehr.gone() {
				t.Errorf("beside %d idle tokens, it is crowded %t and gone %t below half", tokens, ehr.Crowded(), ehr.gone())
			}
			if ehr.Hold(2 * mib); !ehr.Crowded() {
				t.Error("it is not crowded above half")
			}
		})
	}
}

func TestTasksThatAreWaitedForBringRoomWhichEndsWithThem(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	withPort(t, func(t *testing.T, p *port) {
		p.gate.LendToWaiters(2000)
		const request = 5 << 10
		var waiting []*visitor
		for v := p.member("ehr"); len(waiting) < 2000; v = p.member("ehr") {
			if v.Hold(request); v.Crowded() {
				v.Close()
				break
			}
			v.BeginWait()
			waiting = append(waiting, v)
		}
		if len(waiting) < 1300 || len(waiting) > 1400 {
			t.Fatalf("%d could wait, want the budget's 330 and a core's 1,024", len(waiting))
		}
		slow := waiting[0]
		for _, v := range waiting[1:] {
			v.EndWait()
			v.Release(request)
		}
		if open := len(slices.DeleteFunc(waiting, (*visitor).gone)); slow.gone() || open > 420 {
			t.Errorf("%d connections are left, and the one that still waits is gone: %t", open, slow.gone())
		}
	})
}

func TestWaitersBringNoMoreConnectionsThanThereAreFilesFor(t *testing.T) {
	withPort(t, func(t *testing.T, p *port) {
		p.gate.LendToWaiters(600)
		var all []*visitor
		for range 700 {
			all = append(all, p.member("ehr"))
			all[len(all)-1].BeginWait()
		}
		if open := len(slices.DeleteFunc(all, (*visitor).gone)); open != 600 {
			t.Errorf("%d are open", open)
		}
	})
}
