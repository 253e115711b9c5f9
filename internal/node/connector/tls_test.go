package connector

import (
	"crypto/tls"
	"os"
	"path/filepath"
	"testing"
	"time"

	"larchfield.example/unidose/internal/setup/keys"
	"larchfield.example/unidose/internal/setup/layout"
	"larchfield.example/unidose/pharmacy"
)

func TestEachNewSocketPresentsTheLatestGoodCertificate(t *testing.T) {
	d, err := layout.Init(pharmacy.Definition, t.TempDir(), layout.Options{TLS: true})
	must(t, err)
	system, old, renewed := d.Systems[0], d.Systems[0].Shims[0].Name, d.Systems[1].Shims[0].Name
	identity, err := keys.Load(d.Dir, system.Standin.Name)
	must(t, err)
	listener, presented := tls.NewListener(listenAnywhere(t), identity.Accepting()), make(chan string)
	go func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			name, secured := "none", socket.(*tls.Conn)
			if secured.Handshake() == nil && !secured.ConnectionState().DidResume {
				name = secured.ConnectionState().PeerCertificates[0].Subject.CommonName
			}
			socket.Close()
			presented <- name
		}
	}()
	system.Address, system.TLS.Identity = listener.Addr().String(), filepath.Join(t.TempDir(), "identity.pem")
	dial := newDialer(&system)
	for _, step := range []struct {
		file, want string
		share      int
	}{{old, old, 1}, {renewed, old, 3}, {renewed, renewed, 1}} {
		text, err := os.ReadFile(filepath.Join(d.Dir, "keys", "nodes", step.file+".pem"))
		must(t, err)
		must(t, os.WriteFile(system.TLS.Identity, text[:len(text)/step.share], 0o600))
		time.Sleep(reloadAfter)
		socket, err := dial(t.Context())
		must(t, err)
		_, _ = socket.Read(make([]byte, 1)) // It takes any ticket, which some servers give and then refuse.
		socket.Close()
		if got := <-presented; got != step.want {
			t.Errorf("with 1/%d of the file of %s, it presented %s", step.share, step.file, got)
		}
	}
}
