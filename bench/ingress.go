package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/segmentio/encoding/json"
	"golang.org/x/sync/errgroup"

	"larchfield.example/unidose/client"
)

const (
	// shunFor is how long a node that failed a request is passed over.
	shunFor = time.Second
	// probesPerPartition random keys miss a partition once in 20,000 runs.
	probesPerPartition = 10
)

// ingress spreads orders over the nodes, as a load balancer would.
type ingress struct {
	nodes []*door
	turn  atomic.Uint64
}

type door struct {
	address      string
	client       *http.Client
	shunnedUntil atomic.Int64 // Unix nanoseconds
}

func (i *ingress) add(address string) {
	i.nodes = append(i.nodes, &door{address: address, client: &http.Client{Transport: &http.Transport{Protocols: plainHTTP2()}}})
}

func (i *ingress) place(ctx context.Context, order client.Order) ([]byte, error) {
	var to *door
	for range i.nodes {
		to = i.nodes[i.turn.Add(1)%uint64(len(i.nodes))]
		if to.shunnedUntil.Load() < time.Now().UnixNano() {
			break
		}
	}
	record, err := post(ctx, to.client, to.address, "/Orders/Place", order.Hospital+"/"+order.OrderID, order)
	if err != nil {
		to.shunnedUntil.Store(time.Now().Add(shunFor).UnixNano())
	}
	return record, err
}

// probe cancels a dose of many patients who have none, which calls no system.
func (i *ingress) probe(ctx context.Context, partitions int) error {
	var probing errgroup.Group
	for n := range partitions * probesPerPartition {
		to := i.nodes[n%len(i.nodes)]
		probing.Go(func() error {
			_, err := post(ctx, to.client, to.address, "/Patient/probe-"+strconv.Itoa(n)+"/Cancel", "", struct{}{})
			return err
		})
	}
	return probing.Wait()
}

func registerService(ctx context.Context, admin, service string) error {
	unproxied := &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	_, err := post(ctx, unproxied, admin, "/deployments", "", map[string]string{"uri": "http://" + service})
	return err
}

func post(ctx context.Context, through *http.Client, address, path, idempotencyKey string, value any) ([]byte, error) {
	body, err := json.Marshal(value)
	if err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+address+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", "application/json")
	if idempotencyKey != "" {
		request.Header.Set("Idempotency-Key", idempotencyKey)
	}
	response, err := through.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode >= http.StatusMultipleChoices {
		err = fmt.Errorf("%s%s: %s: %s", address, path, response.Status, answer)
	}
	return answer, err
}
