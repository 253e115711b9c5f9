package config

// Doors holds what all the doors for clients have in common.
type Doors struct {
	// TLS is set when clients are served a certificate of the company's, and so need not be given the
	// deployment's authority. There is none by default, since the certificate is the site's own. See
	// journal/company-certificates.md.
	TLS *DoorsTLS `toml:"tls"`
}

// DoorsTLS names two files in PEM, on each replica's and spare's machine. They may be the same.
type DoorsTLS struct {
	// Cert holds the certificate and its chain.
	Cert string `toml:"cert"`
	Key  string `toml:"key"`
}

// Files returns the paths of the chain and the key, which are empty if there is no TLS table.
func (d Doors) Files() (cert, key string) {
	if d.TLS == nil {
		return "", ""
	}
	return d.TLS.Cert, d.TLS.Key
}

func (v *validator) doors(doors Doors) {
	if files := doors.TLS; files != nil {
		v.require(files.Cert != "", "doors.tls: cert is missing")
		v.require(files.Key != "", "doors.tls: key is missing")
	}
}
