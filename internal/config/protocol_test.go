package config_test

import (
	"reflect"
	"strings"
	"testing"

	"unidose/internal/config"
	"unidose/internal/layout"
)

func TestProtocolsAndSitesSurviveSaving(t *testing.T) {
	billing, err := layout.ParseOutside("billing=billing.example:443,http,tls,settle")
	if err != nil {
		t.Fatal(err)
	}
	d, err := layout.Init(t.TempDir(), layout.Options{Protocol: config.ProtocolMLLP, TLS: true, Outside: []layout.Outside{billing}})
	if err != nil {
		t.Fatal(err)
	}
	d.Sites = []config.Site{{Facility: `ST "MARY"`, TimeZone: "Europe/London", Fields: map[string][]string{"drug": {"RXE-2.4", "RXO-1.4"}}}}
	if err := d.Save(); err != nil {
		t.Fatal(err)
	}
	loaded, err := config.Load(d.Dir)
	if err != nil || !reflect.DeepEqual(loaded.Systems, d.Systems) || !reflect.DeepEqual(loaded.Sites, d.Sites) {
		t.Fatalf("loaded %+v, %v", loaded, err)
	}

	d.Systems[0].Protocol, d.Systems[1].Sockets, d.Systems[2].Ordered = "soap", 2, true
	d.Sites[0].TimeZone, d.Sites[0].Fields = "Local", map[string][]string{"drug": {"RXE"}, "dose": {"RXE-3"}}
	for _, want := range []string{"formulary: protocol", "cabinet: path and sockets", "billing: ordered", "time_zone", "fields.drug", "has no dose"} {
		if err := d.Validate(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("no complaint about %s in %v", want, err)
		}
	}
}
