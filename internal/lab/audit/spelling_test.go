package audit

import "testing"

func TestANationalDrugCodeIsOneDrugInEachOfItsForms(t *testing.T) {
	for code, same := range map[string]bool{"0002-0800-01": true, "00002-800-01": true, "00002-0800-1": true, "00002080001": true, "2-800-1": false, "0002-0800-10": false} {
		if sameDrug(code, "00002-0800-01") != same {
			t.Errorf("%s is the same drug: %t", code, !same)
		}
	}
}
