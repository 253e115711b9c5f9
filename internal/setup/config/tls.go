package config

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"

	"larchfield.example/unidose/internal/sys/textfile"
)

// Load reads the files. It is called for each new connection, so renewed ones need no restart.
func (files *TLS) Load() (*tls.Config, error) {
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
