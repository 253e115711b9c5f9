package operator

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/sys/sleep"
	"larchfield.example/unidose/once/onceclient"
)

const (
	holdingsTimeout  = 2 * time.Second
	holdingsRetryGap = 200 * time.Millisecond
)

// holdings has, by name, the key that each running node holds.
type holdings map[string]*wire.Holding

// askHoldings asks every replica once. A shim has no port of its own for this, so the
// replicas speak for it.
func askHoldings(ctx context.Context, deployment *config.Deployment, replicas *onceclient.Client) (held holdings, silent []string) {
	ctx, cancel := context.WithTimeout(ctx, holdingsTimeout)
	defer cancel()
	held = holdings{}
	var mutex sync.Mutex
	var asking sync.WaitGroup
	for _, cell := range deployment.Cells {
		for _, member := range cell.Machines() {
			asking.Go(func() {
				var body json.RawMessage
				var answer wire.Holdings
				err := replicas.DoAt(ctx, member.URL(), http.MethodGet, "/v1/keys", nil, &body)
				if err == nil {
					err = protojson.Unmarshal(body, &answer)
				}
				mutex.Lock()
				defer mutex.Unlock()
				if err != nil {
					silent = append(silent, fmt.Sprintf("%s: %v", member.Name, err))
				}
				for _, holding := range answer.List {
					if _, _, err := deployment.Shim(holding.Node); err == nil || holding.Node == member.Name {
						held[holding.Node] = holding
					}
				}
			})
		}
	}
	asking.Wait()
	return held, silent
}

// awaitHoldings asks until check has no complaint, since a node takes a second or two
// to see a new file. It returns the last complaint once its patience is over.
func awaitHoldings(ctx context.Context, deployment *config.Deployment, replicas *onceclient.Client, patience time.Duration, check func(holdings) error) error {
	replicas.Warm(ctx)
	for deadline := time.Now().Add(patience); ; {
		held, silent := askHoldings(ctx, deployment, replicas)
		err := check(held)
		if err == nil {
			return nil
		}
		if time.Now().After(deadline) || !sleep.For(ctx, holdingsRetryGap) {
			return fmt.Errorf("%w%s", err, strings.Join(append([]string{""}, silent...), "\n  "))
		}
	}
}

// AwaitEveryNode waits until every replica and shim is running with files that are ready.
func AwaitEveryNode(ctx context.Context, deployment *config.Deployment, replicas *onceclient.Client, patience time.Duration, ready func(*wire.Holding) bool) error {
	return awaitHoldings(ctx, deployment, replicas, patience, func(held holdings) error {
		var late []string
		for _, node := range deployment.Nodes("") {
			if holding := held[node.Name]; node.Role != config.RoleStandin && (holding == nil || !ready(holding)) {
				late = append(late, node.Name)
			}
		}
		if late != nil {
			return fmt.Errorf("these nodes are down, or lack the files of the last step: %s", strings.Join(late, " "))
		}
		return nil
	})
}

// AwaitWitnesses waits until every shim of the cell's instances is heard by that very cell, since one that is not
// may know that a log is not whole. It does without those that despite names as SHIM:unheard.
func AwaitWitnesses(ctx context.Context, deployment *config.Deployment, replicas *onceclient.Client, patience time.Duration, cell string, despite []string) error {
	part, err := deployment.Part([]string{cell})
	if err != nil {
		return err
	}
	return awaitHoldings(ctx, part, replicas, patience, func(held holdings) error {
		for _, system := range deployment.CalledBy(cell) {
			if system.Retired {
				continue
			}
			for _, shim := range system.Shims {
				if sign := shim.Name + ":unheard"; held[shim.Name] == nil && !slices.Contains(despite, sign) {
					return fmt.Errorf("%s is not running or can't reach the cell, and may know that the log of %s is not whole: start it, or give --despite %s", shim.Name, system.Label(), sign)
				}
			}
		}
		return nil
	})
}
