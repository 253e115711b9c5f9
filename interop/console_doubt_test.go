//go:build interop

package interop

import (
	"os"
	"sync/atomic"
	"testing"

	"larchfield.example/unidose/client"
	"larchfield.example/unidose/internal/lab/proxy"
	"larchfield.example/unidose/internal/ops/cluster"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/pharmacy"
)

// startLossyCabinet returns a cell whose cabinet can't settle a doubt. Setting loseNext drops one of its replies.
func startLossyCabinet(t *testing.T) (s *cell, loseNext *atomic.Bool) {
	d, network, loseNext := deploy(t, pharmacy.Definition), proxy.New(), &atomic.Bool{}
	t.Cleanup(network.Close)
	cabinet, err := d.System("cabinet")
	must(t, err)
	cabinet.Settle, d.Tasks.Deadline.Duration = false, 2*patience
	must(t, d.Save())

	// The stand-in listens at the address in its folder, so the shim needs a folder of its own.
	shim, shimsDir := cabinet.Shims[0].Name, t.TempDir()
	must(t, os.CopyFS(shimsDir, os.DirFS(d.Dir)))
	own, err := config.Load(d.App, shimsDir)
	must(t, err)
	rerouted, err := own.System("cabinet")
	must(t, err)
	rerouted.Address, err = network.Open(proxy.Route{From: shim, To: cabinet.Standin.Name}, cabinet.Address, proxy.Framings[cabinet.Protocol])
	must(t, err)
	must(t, own.Save())
	network.LoseReplies(cabinet.Standin.Name, func() bool { return loseNext.Swap(false) })

	return startWith(t, d, cluster.Options{Binary: binary, DirOf: func(name string) string {
		if name == shim {
			return shimsDir
		}
		return d.Dir
	}}), loseNext
}

func TestAPharmacistSeesWhichDoubtHoldsUpAnOrderInChromium(t *testing.T) {
	t.Parallel()
	s, loseNext := startLossyCabinet(t)
	must(t, s.place(t, wardOrder("o-first", "p-dee", "d0003", 1)))
	loseNext.Store(true)
	s.placeUntil(t, "o-void", "p-ada", "c-ward7", client.InDoubt)
	// A reply about another bin shows that the cabinet itself is at work.
	must(t, s.place(t, wardOrder("o-other", "p-ben", "d0004", 1)))
	s.placeUntil(t, "o-behind", "p-cy", "c-ward7", client.Pending)
	s.browse(t, scene{file: "ward.cjs", name: "behind"}, s.token)
}
