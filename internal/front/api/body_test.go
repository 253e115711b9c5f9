package api

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"testing/iotest"

	"larchfield.example/unidose/internal/front/host"
	"larchfield.example/unidose/internal/setup/access"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/pharmacy"
)

// newDoor returns a door with no replica behind it, and a token that allows everything.
func newDoor(t *testing.T) (door http.Handler, token string) {
	dir := t.TempDir()
	if err := access.Init(pharmacy.Definition, dir); err != nil {
		t.Fatal(err)
	}
	token, err := access.Token(dir)
	if err != nil {
		t.Fatal(err)
	}
	keeper, err := access.Load(pharmacy.Definition, dir)
	if err != nil {
		t.Fatal(err)
	}
	h, err := host.New(&config.Deployment{App: pharmacy.Definition}, config.Replica{}, &refuser{}, keeper)
	if err != nil {
		t.Fatal(err)
	}
	return New("a", nil, h), token
}

func TestALateBodyIsToBeSentAgainOnEveryRouteThatTakesOne(t *testing.T) {
	door, token := newDoor(t)
	for path, method := range map[string]string{
		"/v1/hospitals/h1/orders/o1":             http.MethodPut,
		"/v1/hospitals/h1/orders/o1/resolutions": http.MethodPost,
		"/v1/moves/h1":                           http.MethodPut,
	} {
		late := io.MultiReader(strings.NewReader("{"), iotest.ErrReader(os.ErrDeadlineExceeded))
		request, answer := httptest.NewRequest(method, path, late), httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer "+token)
		if door.ServeHTTP(answer, request); answer.Code != http.StatusServiceUnavailable {
			t.Errorf("%s %s got %d: %s", method, path, answer.Code, answer.Body)
		}
	}
}

// RFC 9110 lets any number of spaces follow the scheme, and a 401 is final.
func TestAGoodTokenIsTakenHoweverManySpacesComeBeforeIt(t *testing.T) {
	door, token := newDoor(t)
	request, answer := httptest.NewRequest(http.MethodPut, "/v1/hospitals/h1/orders/o1", strings.NewReader("{}")), httptest.NewRecorder()
	request.Header.Set("Authorization", "Bearer  "+token)
	if door.ServeHTTP(answer, request); !strings.Contains(answer.Body.String(), "patient is required") {
		t.Errorf("got %d: %s", answer.Code, answer.Body)
	}
}
