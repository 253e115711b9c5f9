package mapping

import (
	"encoding/json"
	"net/http"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/net/http/httpguts"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/setup/config"
)

// minKeyKept leaves, in the half that is not used, a wide margin for the error of the cell's time.
const minKeyKept = time.Minute

// framingHeaders say where a request goes and where it ends, which is the connector's business.
var framingHeaders = []string{"Host", "Content-Length", "Transfer-Encoding", "Connection", "Expect", "Upgrade", "Trailer", "Accept-Encoding"}

// A reader makes one system's Mapping. The file may have other systems' calls too, which it only checks.
type reader struct {
	source
	app         *app.Definition
	system, dir string
	top         setting
	Mapping
}

func (r *reader) read(text []byte) (_ *Mapping, err error) {
	if r.top, err = r.parse(text); err != nil {
		return nil, err
	}
	r.top.only("echo", "unshared", "headers", "oauth2", "idempotency", "call")
	r.readEcho(r.top.get("echo"), r.top.get("unshared"))
	taken := map[string]bool{"Authorization": r.top.get("oauth2").given()}
	r.readOAuth2(r.top.get("oauth2"))
	r.readIdempotency(r.top.get("idempotency"), taken)
	r.readHeaders(r.top.get("headers"), taken)

	r.calls, r.lookups = map[string]*exchange{}, map[string]*exchange{}
	r.everyCall, r.everyLookup = map[string]*exchange{}, map[string]*exchange{}
	var names []string
	for _, spec := range r.app.Rules.Calls() {
		names = append(names, spec.Name)
		if table := r.top.get("call").get(spec.Name); callid.System(spec.Name) == r.system {
			table.require(table.given(), "is missing: add the table [call.%q]", spec.Name)
		}
	}
	for name, table := range r.top.get("call").members() {
		if index := slices.Index(names, name); table.require(index >= 0, "is not one of the calls %q", names) {
			r.readCall(table, index)
		}
	}
	r.checkLookupsApart()
	if err := r.err(); err != nil {
		return nil, err
	}
	return &r.Mapping, nil
}

// noteWording takes each setting on which a call's bytes depend.
func (r *reader) noteWording(s setting) {
	value, _ := json.Marshal(s.value) // What JSON can't hold is refused where it is read.
	r.Wording += s.place + string(value)
}

func headerName(at setting, name string, taken map[string]bool) string {
	name = http.CanonicalHeaderKey(name)
	at.require(httpguts.ValidHeaderFieldName(name), "%q can't be the name of a header", name)
	at.require(!slices.Contains(framingHeaders, name), "the shim sets %s itself", name)
	at.require(!taken[name], "the header %s is set twice", name)
	taken[name] = true
	return name
}

func (r *reader) readHeaders(table setting, taken map[string]bool) {
	r.headers, r.SecretHeaders = map[string]template{}, map[string]string{}
	for name, header := range table.members() {
		name = headerName(header, name, taken)
		if _, isTable := header.value.(map[string]any); isTable {
			r.SecretHeaders[name] = r.secretFile(header)
			continue
		}
		header.require(httpguts.ValidHeaderFieldValue(header.text()), "has a character that a header can't hold")
		r.headers[name] = readTemplate(header, header.text())
		if name != "Authorization" {
			r.noteWording(header)
		}
	}
}

func (r *reader) secretFile(secret setting) string {
	if _, ok := as[map[string]any](secret, `{file = "FILE"}`); !ok {
		return ""
	}
	secret.only("file")
	return r.path(secret.get("file"))
}

func (r *reader) path(s setting) string {
	if path := s.text(); !filepath.IsAbs(path) {
		return filepath.Join(r.dir, path)
	}
	return s.text()
}

func (r *reader) readIdempotency(table setting, taken map[string]bool) {
	if !table.given() {
		return
	}
	table.only("header", "kept")
	if header := table.get("header"); header.text() != "" {
		r.keyHeader = headerName(header, header.text(), taken)
		r.noteWording(header)
	}
	if kept := table.get("kept"); kept.text() != "" {
		r.KeyKept, _ = time.ParseDuration(kept.text()) // An error leaves zero.
		kept.require(r.KeyKept >= minKeyKept, `must be a minute or more, in hours, minutes or seconds, such as "24h"`)
	}
}

func (r *reader) readOAuth2(table setting) {
	if !table.given() {
		return
	}
	table.only("token_url", "client_id", "client_secret", "scopes", "params", "ca")
	o := &OAuth2{
		TokenURL: table.get("token_url").text(), ClientID: table.get("client_id").text(),
		SecretFile: r.secretFile(table.get("client_secret")), Params: map[string][]string{},
	}
	table.get("token_url").require(o.TokenURL == "" || isPrivate(o.TokenURL), "must be an https URL with no password in it, or an http one on loopback")
	if ca := table.get("ca"); ca.given() {
		o.CA = r.path(ca)
	}
	for _, scope := range table.get("scopes").items() {
		o.Scopes = append(o.Scopes, strings.Fields(scope.text())...)
	}
	for name, param := range table.get("params").members() {
		o.Params[name] = []string{param.text()}
	}
	r.noteWording(table.get("client_id")) // A vendor may keep each client's idempotency keys apart.
	r.OAuth2 = o
}

func isPrivate(address string) bool {
	u, err := url.Parse(address)
	if err != nil || u.Host == "" || u.User != nil {
		return false
	}
	return u.Scheme == "https" || u.Scheme == "http" && config.IsLoopback(u.Hostname())
}
