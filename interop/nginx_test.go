//go:build interop

package interop

import (
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"larchfield.example/unidose/internal/ops/cluster"
	"larchfield.example/unidose/internal/setup/config"
)

// A request whose Host is not example.com gets 404.
const nginxConf = `daemon off;
master_process off;
pid nginx.pid;
events { worker_connections 4096; }
http {
  access_log off;
  client_body_temp_path temp; proxy_temp_path temp; fastcgi_temp_path temp; uwsgi_temp_path temp; scgi_temp_path temp;
  ssl_certificate cert.pem;
  ssl_certificate_key key.pem;
  server { listen %[1]s ssl default_server; return 404; }
  server {
    listen %[1]s ssl;
    server_name example.com 127.0.0.1;
    location /oauth2/ { proxy_pass %[2]s; }
    location / {
      if ($host != example.com) { return 404; }
      proxy_pass %[2]s;
      proxy_next_upstream off;
      proxy_read_timeout 5s;
    }
  }
}
`

// behindNginx serves the handler over TLS until the test ends.
func behindNginx(t *testing.T, handler http.Handler) (address string, _ *config.TLS) {
	dir, upstream, lender := t.TempDir(), httptest.NewServer(handler), httptest.NewTLSServer(nil)
	t.Cleanup(upstream.Close)
	lender.Close() // Only its certificate is wanted, which names example.com and 127.0.0.1.
	key, err := x509.MarshalPKCS8PrivateKey(lender.TLS.Certificates[0].PrivateKey)
	must(t, err)
	port, release, err := cluster.ReservePorts(1)
	must(t, err)
	t.Cleanup(release)
	address = fmt.Sprint("127.0.0.1:", port+1)
	for name, text := range map[string][]byte{
		"cert.pem":   pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: lender.Certificate().Raw}),
		"key.pem":    pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}),
		"nginx.conf": fmt.Appendf(nil, nginxConf, address, upstream.URL),
	} {
		must(t, os.WriteFile(filepath.Join(dir, name), text, 0o600))
	}
	nginx := exec.CommandContext(t.Context(), "/usr/sbin/nginx", "-p", dir, "-c", "nginx.conf", "-e", "error.log")
	nginx.Stderr = t.Output()
	must(t, nginx.Start())
	t.Cleanup(func() { nginx.Wait() })
	return address, &config.TLS{CA: filepath.Join(dir, "cert.pem"), ServerName: "example.com"}
}
