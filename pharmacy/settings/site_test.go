package settings

import "testing"

func TestNoFieldThatAResendRenewsCanNameAnOrder(t *testing.T) {
	for path, sound := range map[string]bool{"MSH-10": false, "MSH-7.1": false, "ORC-3": true, "ORC-10": true} {
		tables := Tables{Sites: []Site{{Facility: "h1", Fields: map[string][]string{"order_id": {"ORC-2", path}}}}}
		if err := tables.check(); (err == nil) != sound {
			t.Errorf("%s gave %v", path, err)
		}
	}
}
