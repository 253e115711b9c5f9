// Package httpdoor is the HTTP that the JSON door, the console and an application's own
// doors have in common: tokens, paths, bodies, waits and redirects. Each words its own errors.
package httpdoor

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path"
	"strconv"
	"strings"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/front/service"
	"larchfield.example/unidose/internal/node/gate"
	"larchfield.example/unidose/internal/setup/access"
	"larchfield.example/unidose/internal/setup/config"
)

// MaxBodyBytes is the limit on any body but a step of a move.
const MaxBodyBytes = 64 << 10

// ErrNoRoute says that a door has nothing at the path.
var ErrNoRoute = errors.New("there is no such route")

// These are ReadBody's errors.
var (
	ErrTooLarge = errors.New("the body is over 64 KiB")
	ErrCutShort = errors.New("the body was cut short")
	ErrEncoding = errors.New("the header Content-Encoding must be gzip or absent, and true of the body")
)

// Node is the replica behind a door.
type Node interface {
	service.Replica
	// Deployment is the configuration as it is now, with any cells added since the start.
	Deployment() *config.Deployment
}

// A Handler is given a caller who has shown a token. It writes only a success.
type Handler func(w http.ResponseWriter, r *http.Request, grant access.Grant) error

// CleanPaths gives to unclean the requests that mux would redirect, since the
// redirect might be to another tenant or task.
func CleanPaths(mux *http.ServeMux, unclean http.HandlerFunc) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if escaped := r.URL.EscapedPath(); path.Clean(escaped) != escaped {
			unclean(w, r)
			return
		}
		mux.ServeHTTP(w, r)
	})
}

// Hold counts memory against a request's client until release, or returns service.ErrOverloaded.
func Hold(ctx context.Context, bytes int) (release func(), err error) {
	conn := gate.From(ctx)
	switch {
	case bytes <= gate.SmallBytes:
		return func() {}, nil
	case conn.Crowded():
		conn.Charge(gate.RequestCost)
		return nil, service.OverloadedError(engine.CauseToken)
	}
	conn.Hold(bytes)
	return func() { conn.Release(bytes) }, nil
}

// ReadBody returns the whole body, or ErrTooLarge, ErrCutShort, ErrEncoding, service.ErrOverloaded or
// service.ErrUnavailable.
func ReadBody(w http.ResponseWriter, r *http.Request, limitBytes int64) ([]byte, error) {
	conn, expected := gate.From(r.Context()), limitBytes
	coding := strings.ToLower(strings.Join(r.Header.Values("Content-Encoding"), ","))
	plain := coding == "" || coding == "identity"
	if r.ContentLength >= 0 && plain {
		expected = min(r.ContentLength, limitBytes)
	}
	// A client can stop just short of the end, and leave us holding the rest.
	release, err := Hold(r.Context(), 2*int(expected))
	if err != nil {
		return nil, err
	}
	defer release()
	defer conn.Digested()
	body, err := readAll(http.MaxBytesReader(w, r.Body, limitBytes), min(r.ContentLength, MaxBodyBytes))
	if _, tooLarge := errors.AsType[*http.MaxBytesError](err); tooLarge {
		return nil, ErrTooLarge
	}
	// The delay may be the network's or this replica's own, so the client must send again.
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return nil, service.ErrUnavailable
	}
	if err != nil {
		return nil, ErrCutShort
	}
	if plain {
		return body, nil
	}
	return unzip(coding, body, limitBytes)
}

// readAll allocates once for a body that has its stated length, which is negative if there is none.
func readAll(body io.Reader, stated int64) ([]byte, error) {
	buffer := bytes.NewBuffer(make([]byte, 0, max(stated, 0)+bytes.MinRead))
	_, err := buffer.ReadFrom(body)
	return buffer.Bytes(), err
}

// unzip holds a body to its limit again.
func unzip(coding string, zipped []byte, limitBytes int64) ([]byte, error) {
	reader, err := gzip.NewReader(bytes.NewReader(zipped))
	if err != nil || coding != "gzip" && coding != "x-gzip" {
		return nil, ErrEncoding
	}
	switch body, err := io.ReadAll(io.LimitReader(reader, limitBytes+1)); {
	case int64(len(body)) > limitBytes:
		return nil, ErrTooLarge
	case err != nil:
		return nil, ErrEncoding
	default:
		return body, nil
	}
}

// AnyReplica returns the URL of a replica of the named cell, or "" if the node's
// configuration lacks that cell.
func AnyReplica(node Node, cellName string) string {
	cell, err := node.Deployment().Cell(cellName)
	if err != nil {
		return ""
	}
	return cell.Replicas[rand.IntN(len(cell.Replicas))].URL()
}

// RetryAfter is the seconds for which a client should stay away after that status, if any.
func RetryAfter(status int) int {
	if status == http.StatusTooManyRequests || status == http.StatusServiceUnavailable {
		return 1
	}
	return 0
}

// Write sends an answer that no cache may keep. It appends a newline to body.
func Write(w http.ResponseWriter, status int, contentType string, body []byte) {
	if seconds := RetryAfter(status); seconds > 0 {
		w.Header().Set("Retry-After", strconv.Itoa(seconds))
	}
	w.Header().Set("Content-Type", contentType)
	w.Header().Set("Cache-Control", "no-store")
	w.WriteHeader(status)
	_, _ = w.Write(append(body, '\n')) // A client that has gone will ask again.
}
