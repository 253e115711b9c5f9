//go:build interop

package interop

import (
	"fmt"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"larchfield.example/unidose/internal/ops/cluster"
	"larchfield.example/unidose/internal/setup/access"
	"larchfield.example/unidose/internal/setup/keys"
	"larchfield.example/unidose/once/onceclient"
)

// start runs a command until the test ends. What it returns ends it sooner, with the same signal.
func start(t *testing.T, signal syscall.Signal, command *exec.Cmd) (end func()) {
	must(t, command.Start())
	end = sync.OnceFunc(func() { command.Process.Signal(signal); command.Wait() })
	t.Cleanup(end)
	return end
}

// newPostgres makes a database, and returns what starts its server.
func newPostgres(t *testing.T, port int) (serve func() (crash func())) {
	programs, _ := filepath.Glob("/usr/lib/postgresql/*/bin")
	if programs == nil {
		t.Fatal("PostgreSQL is not installed")
	}
	dir, err := os.MkdirTemp("", "unidose-postgres-")
	must(t, err)
	t.Cleanup(func() { os.RemoveAll(dir) })
	var as syscall.SysProcAttr
	if os.Getuid() == 0 { // The server runs under the account that its package made for it.
		account, err := user.Lookup("postgres")
		must(t, err)
		as.Credential = &syscall.Credential{}
		fmt.Sscan(account.Uid+" "+account.Gid, &as.Credential.Uid, &as.Credential.Gid)
		must(t, os.Chown(dir, int(as.Credential.Uid), int(as.Credential.Gid)))
	}
	command := func(name string, args ...string) *exec.Cmd {
		c := exec.Command(filepath.Join(programs[0], name), append(args, "-D", dir)...)
		c.SysProcAttr, c.Dir = &as, dir
		return c
	}
	if output, err := command("initdb", "--auth=trust", "--username=test", "--no-sync").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	for name, value := range map[string]string{"PGHOST": "127.0.0.1", "PGPORT": fmt.Sprint(port), "PGUSER": "test", "PGDATABASE": "postgres"} {
		t.Setenv(name, value)
	}
	return func() func() {
		// The delay makes it likely that a crash finds commits under way.
		crash := start(t, syscall.SIGQUIT, command("postgres", "-h", "127.0.0.1", "-k", "", "--commit_delay=20000", "--commit_siblings=0"))
		for ctx := patient(t); exec.Command(filepath.Join(programs[0], "pg_isready")).Run() != nil; time.Sleep(50 * time.Millisecond) {
			must(t, ctx.Err())
		}
		return crash
	}
}

func TestEachBookingTakesOneRowWhileTheShimTheLeaderAndPostgreSQLCrash(t *testing.T) {
	port, release, err := cluster.ReservePorts(1)
	must(t, err)
	t.Cleanup(release)
	bookings, dir, serve := filepath.Join(t.TempDir(), "bookings"), t.TempDir(), newPostgres(t, port+50)
	sql := func(query string) string { return strings.TrimSpace(run(t, "psql", "-XAtc", query)) }
	crash := map[string]func(){"postgres": serve()}
	run(t, "psql", "-Xf", "../examples/bookings/schema.sql")
	sql("INSERT INTO seats SELECT 'globe', 's' || show, seat FROM generate_series(0, 19) show, generate_series(1, 2000) seat")
	run(t, "go", "build", "-o", bookings, "../examples/bookings")
	run(t, bookings, "init", dir, "--base-port", fmt.Sprint(port), "--outside", fmt.Sprint("seats=127.0.0.1:", port+50, ",go,settle,store"))
	t.Log(run(t, bookings, "try", dir, "--system=seats", "--perform", `{"venue":"none","booking":"b","show":"s","guest":"g"}`))

	running := map[string]*exec.Cmd{}
	node := func(role, name string) func() {
		running[name] = exec.Command(bookings, role, dir, name)
		return start(t, syscall.SIGKILL, running[name])
	}
	var urls []string
	for i := 1; i <= 5; i++ {
		crash[fmt.Sprint("a", i)], urls = node("replica", fmt.Sprint("a", i)), append(urls, fmt.Sprint("https://127.0.0.1:", port+i))
	}
	crash["shim"] = node("shim", "shim-seats")
	token, err := access.Token(dir)
	must(t, err)
	trust, err := keys.Trusting(dir)
	must(t, err)
	replicas, err := onceclient.New(onceclient.Options{Cells: [][]string{urls}, Token: token, TLS: trust, Words: onceclient.Words{Tenant: "venue", Task: "booking"}})
	must(t, err)
	defer replicas.Close()

	var booked atomic.Int64
	var finishing atomic.Bool
	var guests sync.WaitGroup
	var seats sync.Map
	ctx := patient(t)
	for guest := range 40 {
		guests.Go(func() {
			for n := 0; !finishing.Load(); n++ {
				id := fmt.Sprint("b", guest, "-", n)
				task, err := onceclient.Submit(ctx, replicas, "globe", id, members{"show": fmt.Sprint("s", guest%20), "guest": fmt.Sprint("g", guest)})
				if err != nil || task.State != "booked" {
					t.Errorf("%s: %v, %+v", id, err, task)
					return
				}
				seats.Store(id, string(task.Replies["seats"]))
				booked.Add(1)
			}
		})
	}
	progress := func() {
		for until := booked.Load() + 200; booked.Load() < until && !t.Failed(); {
			time.Sleep(time.Millisecond)
		}
	}
	for range 3 {
		progress()
		crash["shim"]()
		crash["shim"] = node("shim", "shim-seats")
		progress()
		crash["postgres"]()
		crash["postgres"] = serve()
	}
	progress()
	for _, url := range urls {
		if status, _ := replicas.Status(ctx, url); status.Role == "leader" {
			crash[status.Name]()
			break
		}
	}
	progress()
	// A frozen shim, like a dead machine, closes no socket. The database must end its transactions by itself.
	for caught := false; !caught && !t.Failed(); progress() {
		must(t, running["shim-seats"].Process.Signal(syscall.SIGSTOP))
		for sql("SELECT count(*) FROM pg_stat_activity WHERE state = 'idle in transaction'") != "0" {
			caught = true
			must(t, ctx.Err())
		}
		must(t, running["shim-seats"].Process.Signal(syscall.SIGCONT))
	}
	finishing.Store(true)
	guests.Wait()

	rows := strings.Fields(sql("SELECT booking, seat FROM seats WHERE booking IS NOT NULL"))
	for _, row := range rows {
		id, seat, _ := strings.Cut(row, "|")
		if told, _ := seats.LoadAndDelete(id); told != `{"seat":`+seat+`}` {
			t.Errorf("%s has the seat %s, and was told %v", id, seat, told)
		}
	}
	if len(rows) != int(booked.Load()) {
		t.Errorf("%d bookings took %d rows", booked.Load(), len(rows))
	}
	t.Logf("%d bookings, and %s void attempts", len(rows), sql("SELECT count(*) FROM attempts WHERE seat IS NULL"))
}
