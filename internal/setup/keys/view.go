package keys

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/sys/sleep"
)

// rereadInterval keeps a storm of handshakes off the disk.
const rereadInterval = time.Second

// A View is all that a node knows about keys at one moment. It is never changed, and
// is replaced only when there is news, so comparing two pointers shows if there is.
type View struct {
	trust
	certificates []tls.Certificate // just one
	issuer       *x509.Certificate
}

// readView reads a node's files, on top of the revocations that are known already.
func readView(dir, name string, known revoked) (*View, error) {
	trust, err := readTrust(dir, known)
	if err != nil {
		return nil, err
	}
	view, err := viewWith(trust, NodeFile(dir, name), name)
	renewed, _ := viewWith(trust, RenewedFile(dir, name), name) // Most nodes have none.
	if renewed != nil && (view == nil || generationOf(renewed.leaf()) > generationOf(view.leaf())) {
		return renewed, nil
	}
	return view, err
}

func viewWith(trust trust, file, name string) (*View, error) {
	certificate, err := tls.LoadX509KeyPair(file, file)
	if err != nil {
		return nil, fmt.Errorf("loading the key of %s, which the command `keys` makes: %w", name, err)
	}
	if owner := certificate.Leaf.Subject.CommonName; owner != name {
		return nil, fmt.Errorf("%s belongs to %s, not to %s", file, owner, name)
	}
	chains, err := certificate.Leaf.Verify(x509.VerifyOptions{Roots: trust.roots.pool()})
	if err != nil {
		return nil, fmt.Errorf("%s, which the command `keys` renews: %w", file, err)
	}
	return &View{trust, []tls.Certificate{certificate}, chains[0][len(chains[0])-1]}, nil
}

func (v *View) leaf() *x509.Certificate { return v.certificates[0].Leaf }

// Expiries returns when the node's own certificate expires, and when its authority's does.
func (v *View) Expiries() (node, authority time.Time) { return v.leaf().NotAfter, v.issuer.NotAfter }

// Holding describes the node's own key, and whom it trusts.
func (v *View) Holding() *wire.Holding {
	holding := &wire.Holding{Node: v.leaf().Subject.CommonName, Generation: generationOf(v.leaf()), Authority: authorityID(v.issuer)}
	for _, root := range v.roots {
		holding.Trusts = append(holding.Trusts, authorityID(root))
	}
	return holding
}

// News returns what the node tells the others.
func (v *View) News() *wire.KeyNews {
	return &wire.KeyNews{Holding: v.Holding(), Revocations: v.revocations()}
}

// View returns what the node knows now. It costs one atomic load.
func (id *Identity) View() *View { return id.view.Load() }

// Learn takes revocations from any source, since each proves itself. They hold for
// as long as the process runs, whatever happens to the node's files.
func (id *Identity) Learn(revocations []*wire.Revocation) error {
	id.changing.Lock()
	defer id.changing.Unlock()
	view := id.View()
	trust, added, err := view.with(revocations)
	for _, r := range added {
		slog.Info("refusing revoked keys", "of", r.Node, "below_generation", r.Below)
	}
	if len(added) > 0 {
		id.view.Store(&View{trust, view.certificates, view.issuer})
	}
	return err
}

// Watch follows the node's files until ctx ends. Without it they are read only at a
// handshake, and a node whose connections are all open would not see an authority go.
func (id *Identity) Watch(ctx context.Context) {
	for sleep.For(ctx, rereadInterval) {
		id.current()
	}
}

// current returns the view after a look at the files. It keeps the last good reading,
// so that a file which is half copied, or is another node's, cannot take this node down.
func (id *Identity) current() *View {
	id.reading.Lock()
	defer id.reading.Unlock()
	if time.Since(id.readAt) < rereadInterval {
		return id.View()
	}
	id.readAt = time.Now()
	fresh, err := readView(id.dir, id.name, id.View().revoked)
	if err != nil {
		if err.Error() != id.problem {
			slog.Error("cannot use the certificate on disk, and will keep the earlier one", "error", err)
		}
		id.problem = err.Error()
		return id.View()
	}
	id.problem = ""
	id.takeCertificates(fresh)
	_ = id.Learn(fresh.revocations()) // They were checked as they were read.
	return id.View()
}

func (id *Identity) takeCertificates(fresh *View) {
	id.changing.Lock()
	defer id.changing.Unlock()
	view := id.View()
	sameKey, sameRoots := fresh.leaf().Equal(view.leaf()), slices.EqualFunc(fresh.roots, view.roots, (*x509.Certificate).Equal)
	if !sameKey {
		slog.Info("using a new certificate", "generation", generationOf(fresh.leaf()), "expires", fresh.leaf().NotAfter)
	}
	if !sameRoots {
		slog.Info("the trusted authorities have changed", "trusts", fresh.Holding().Trusts)
	}
	if !sameKey || !sameRoots {
		id.view.Store(&View{trust{fresh.roots, view.revoked}, fresh.certificates, fresh.issuer})
	}
}
