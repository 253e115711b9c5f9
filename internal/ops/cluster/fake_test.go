package cluster_test

import (
	"context"
	"fmt"
	"log"
	"net/http"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"testing"

	"larchfield.example/unidose/internal/ops/cluster"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/keys"
	"larchfield.example/unidose/pharmacy"
)

// TestMain lets the test binary stand in for unidose, so that these tests decide
// what each node says and does.
func TestMain(m *testing.M) {
	if len(os.Args) < 4 || os.Args[1][0] == '-' {
		m.Run()
		return
	}
	role, dir, name := os.Args[1], os.Args[2], os.Args[3]
	d := must(config.Load(pharmacy.Definition, dir))
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	switch {
	case script(dir, name) == "crash":
		log.Fatal("the disk is on fire")
	case role == "parent":
		c := cluster.New(d, cluster.Options{Binary: must(os.Executable())})
		if err := c.Start(name); err != nil {
			log.Fatal(err)
		}
		fmt.Println(c.PID(name))
	case role == "replica":
		go serveStatus(d, name)
	}
	<-ctx.Done()
	if script(dir, name) == "fail-on-stop" {
		log.Fatal("could not flush")
	}
}

func serveStatus(d *config.Deployment, name string) {
	cell, id, _ := d.Replica(name)
	server := http.Server{
		Addr:      cell.Replicas[id-1].API,
		TLSConfig: must(keys.Load(d.Dir, name)).Serving(),
		Handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			fmt.Fprintf(w, `{"name": %q, "cell": %q, "role": %q}`, name, cell.Name, script(d.Dir, name))
		}),
	}
	log.Fatal(server.ListenAndServeTLS("", ""))
}

// script returns the role that a fake node reports, or a way for it to go wrong.
func script(dir, name string) string {
	text, err := os.ReadFile(filepath.Join(dir, name+".script"))
	if err != nil {
		return "follower"
	}
	return string(text)
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
