package shimd

import (
	"testing"

	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/pharmacy"
)

// A gateway may have many controllers behind one port. One that passed for the last would call its doubts void.
func TestAllThatChoosesAControllerIsPartOfItsAddress(t *testing.T) {
	seen := map[uint64]string{}
	for name, edit := range map[string]func(*config.System){
		"nothing":         func(*config.System) {},
		"its port":        func(s *config.System) { s.Address = "127.0.0.1:4101" },
		"its server name": func(s *config.System) { s.TLS = &config.TLS{ServerName: "west.example"} },
		"its path":        func(s *config.System) { s.Path = "/west" },
	} {
		system := config.System{
			Name: "cabinet", Address: "127.0.0.1:4100", Protocol: config.ProtocolHTTP, Path: "/east", Shims: []config.Shim{{Name: "shim"}},
		}
		edit(&system)
		d, err := readDuty(&config.Deployment{App: pharmacy.Definition, Systems: []config.System{system}}, "cabinet", "shim", nil)
		if err != nil {
			t.Fatal(err)
		}
		if other, taken := seen[d.instances[0].Address]; taken {
			t.Errorf("a change of %s gives the same address as one of %s", name, other)
		}
		seen[d.instances[0].Address] = name
	}
}

func TestAStandinIsAskedForItsStoreUnlessItsTableSaysOtherwise(t *testing.T) {
	for want, store := range map[bool]*bool{true: nil, false: new(false)} {
		system := config.System{
			Name: "cabinet", Address: "127.0.0.1:4100", Protocol: config.ProtocolLines, Shims: []config.Shim{{Name: "shim"}},
			Settle: true, Store: store, Standin: &config.Standin{},
		}
		d, err := readDuty(&config.Deployment{App: pharmacy.Definition, Systems: []config.System{system}}, "cabinet", "shim", nil)
		if err != nil {
			t.Fatal(err)
		}
		if got := d.instances[0].Abilities.GetStore(); got != want {
			t.Errorf("its epochs have store %t, want %t", got, want)
		}
	}
}
