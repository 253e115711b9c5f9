package connector

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"

	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/sys/textfile"
)

// loadTLS runs for each new Connection, so renewed files need no restart.
func loadTLS(files *config.TLS) (*tls.Config, error) {
	settings := &tls.Config{MinVersion: tls.VersionTLS12, ServerName: files.ServerName}
	if files.CA != "" {
		text, err := textfile.Read(files.CA)
		if err != nil {
			return nil, err
		}
		if settings.RootCAs = x509.NewCertPool(); !settings.RootCAs.AppendCertsFromPEM(text) {
			return nil, fmt.Errorf("%s holds no certificate", files.CA)
		}
	}
	if files.Identity != "" {
		identity, err := tls.LoadX509KeyPair(files.Identity, files.Identity)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", files.Identity, err)
		}
		settings.Certificates = []tls.Certificate{identity}
	}
	return settings, nil
}
