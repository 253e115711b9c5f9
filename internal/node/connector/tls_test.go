package connector

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"larchfield.example/unidose/internal/setup/config"
)

// identityOf returns a certificate that signs itself, and its key.
func identityOf(t *testing.T, name string, life time.Duration) []byte {
	public, private, err := ed25519.GenerateKey(nil)
	must(t, err)
	draft := &x509.Certificate{DNSNames: []string{name}, NotAfter: time.Now().Add(life)}
	certificate, err := x509.CreateCertificate(rand.Reader, draft, draft, public, private)
	must(t, err)
	key, err := x509.MarshalPKCS8PrivateKey(private)
	must(t, err)
	return append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...)
}

// startGreeter runs a system that tells each client its name. It refuses the one called "revoked", and gives tickets that it then refuses.
func startGreeter(t *testing.T) *config.System {
	own, dir := identityOf(t, "greeter", time.Hour), t.TempDir()
	pair, err := tls.X509KeyPair(own, own)
	must(t, err)
	listener := tls.NewListener(listenAnywhere(t), &tls.Config{
		Certificates: []tls.Certificate{pair}, ClientAuth: tls.RequireAnyClientCert,
		VerifyConnection: func(state tls.ConnectionState) error {
			if state.DidResume || state.PeerCertificates[0].DNSNames[0] == "revoked" {
				return errors.New("refused")
			}
			return nil
		},
		GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
			time.Sleep(time.Second) // It is far away, so a client allows for a slow verdict.
			return nil, nil
		},
	})
	go func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			if secured := socket.(*tls.Conn); secured.Handshake() == nil {
				_, _ = io.WriteString(socket, secured.ConnectionState().PeerCertificates[0].DNSNames[0])
			}
			socket.Close()
		}
	}()
	files := &config.TLS{CA: filepath.Join(dir, "ca.pem"), Identity: filepath.Join(dir, "identity.pem"), ServerName: "greeter"}
	must(t, os.WriteFile(files.CA, own, 0o600))
	return &config.System{Address: listener.Addr().String(), TLS: files}
}

func TestEachNewSocketPresentsTheLatestGoodCertificateAndOpensOnlyIfThatIsTaken(t *testing.T) {
	t.Parallel()
	const refused = "no socket"
	files, renewed := &tlsFiles{system: startGreeter(t)}, identityOf(t, "renewed", time.Hour)
	for i, step := range []struct {
		file []byte
		want string
	}{
		{identityOf(t, "old", time.Hour), "old"},
		{renewed[:len(renewed)/3], "old"},
		{identityOf(t, "revoked", time.Hour), refused},
		{identityOf(t, "expired", -time.Hour), refused},
		{renewed, "renewed"},
	} {
		must(t, os.WriteFile(files.system.TLS.Identity, step.file, 0o600))
		files.loadedAt = time.Time{}
		greeting := []byte(refused)
		socket, err := files.dial(t.Context())
		if err == nil {
			greeting, err = io.ReadAll(socket)
			socket.Close()
		}
		if string(greeting) != step.want {
			t.Errorf("step %d got %q and %v, want %q", i, greeting, err, step.want)
		}
	}
}
