package api

import (
	"mime"
	"net/http"

	"larchfield.example/unidose/internal/front/httpdoor"

	"github.com/segmentio/encoding/json"
)

func readJSON(w http.ResponseWriter, r *http.Request, limit int64) ([]byte, error) {
	if !hasType(r, "application/json") {
		return nil, errNotJSON
	}
	return httpdoor.ReadBody(w, r, limit)
}

// hasType gives a request with no Content-Type the benefit of the doubt.
func hasType(r *http.Request, wanted string) bool {
	given := r.Header.Get("Content-Type")
	if given == "" || given == wanted {
		return true
	}
	mediaType, _, _ := mime.ParseMediaType(given)
	return mediaType == wanted
}

// writeJSON is for the library's own types. An application's need package exactjson.
func writeJSON(w http.ResponseWriter, status int, value any) error {
	body, err := json.Marshal(value)
	if err != nil {
		return err
	}
	httpdoor.Write(w, status, "application/json", body)
	return nil
}
