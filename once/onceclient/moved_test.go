package onceclient

import (
	"fmt"
	"net/http"
	"testing"
)

func TestARedirectToAReplicasNewAddressLeadsToItsCell(t *testing.T) {
	stayed, moved := newFakeReplica(t, succeed), newFakeReplica(t, succeed)
	other := newFakeReplica(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/placement" {
			fmt.Fprintf(w, `{"cells":{"a":["https://%s"],"b":[%q,%q]}}`, r.Host, moved.URL, stayed.URL)
			return
		}
		http.Redirect(w, r, moved.URL+r.URL.Path, http.StatusTemporaryRedirect)
	})
	wantStatuses(t, complete(t, connect(t, []*fakeReplica{other}, []*fakeReplica{stayed})), 307, 200)
}
