package console

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"net/http"
	"sync"
	"time"

	"larchfield.example/unidose/internal/front/service"
	"larchfield.example/unidose/internal/setup/access"
	"larchfield.example/unidose/internal/sys/reach"
)

const peerPatience = 3 * time.Second

// refusals asks each replica of the cell, since each remembers only its own, and a page may talk
// to only one. It passes on the caller's token, so it can show nothing that the caller could not ask for.
// The answer has, by each replica's name, its list or null.
func (c console) refusals(r *http.Request, grant access.Grant) (any, error) {
	if !grant.Has(access.Resolving) {
		return nil, service.ErrForbidden
	}
	var lists map[string]*json.RawMessage
	err := c.service.Build(r.Context(), grant, service.PageBytes, func() (bytes int, _ error) {
		lists = c.askForRefusals(r)
		for _, list := range lists {
			bytes += len(*list)
		}
		return bytes, nil
	})
	return lists, err
}

func (c console) askForRefusals(r *http.Request) map[string]*json.RawMessage {
	ctx, cancel := context.WithTimeout(r.Context(), peerPatience)
	defer cancel()
	lists := map[string]*json.RawMessage{}
	var asking sync.WaitGroup
	for _, member := range c.replicas() {
		list := new(json.RawMessage)
		lists[member.Name] = list
		asking.Go(func() {
			*list = refusalsAt(ctx, c.identity.DialingDoor(member.Name), member.URL(), r.Header.Get("Authorization"))
		})
	}
	asking.Wait()
	return lists
}

// refusalsAt returns nil unless the replica gives its list. A Transport's own dials would outlast ctx.
func refusalsAt(ctx context.Context, trust *tls.Config, url, authorization string) (list json.RawMessage) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url+"/v1/refusals", nil)
	if err != nil {
		return nil
	}
	request.Header.Set("Authorization", authorization)
	conn, err := (&http.Transport{DialContext: reach.Dial, TLSClientConfig: trust}).NewClientConn(ctx, "https", request.URL.Host)
	if err != nil {
		return nil
	}
	defer conn.Close()
	response, err := conn.RoundTrip(request)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK || json.NewDecoder(response.Body).Decode(&list) != nil {
		return nil
	}
	return list
}
