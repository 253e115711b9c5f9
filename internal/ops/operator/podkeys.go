package operator

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/kubernetes"
)

// accountDir is where Kubernetes gives a pod its credentials.
const accountDir = "/var/run/secrets/kubernetes.io/serviceaccount/"

// DeliverKeys runs in a pod, and puts each node's new key in that node's Secret. One failure holds up no other node.
func DeliverKeys(ctx context.Context, cluster *kubernetes.Cluster, renewed map[string][]byte) error {
	host, port := os.Getenv("KUBERNETES_SERVICE_HOST"), os.Getenv("KUBERNETES_SERVICE_PORT")
	if host == "" || port == "" {
		return errors.New("this is not a pod: KUBERNETES_SERVICE_HOST or KUBERNETES_SERVICE_PORT is not set")
	}
	token, err := os.ReadFile(accountDir + "token")
	if err != nil {
		return err
	}
	trust, err := (&config.TLS{CA: accountDir + "ca.crt"}).Load()
	if err != nil {
		return err
	}
	api := &http.Client{Transport: &http.Transport{TLSClientConfig: trust}, Timeout: 30 * time.Second}
	defer api.CloseIdleConnections()
	for _, node := range slices.Sorted(maps.Keys(renewed)) {
		secret, entry := cluster.RenewalOf(node)
		url := fmt.Sprintf("https://%s/api/v1/namespaces/%s/secrets/%s", net.JoinHostPort(host, port), cluster.Namespace, secret)
		change := map[string]any{"data": map[string][]byte{entry: renewed[node]}}
		if failed := mergePatch(ctx, api, url, strings.TrimSpace(string(token)), change); failed != nil {
			err = errors.Join(err, fmt.Errorf("the Secret %s: %w", secret, failed))
		}
	}
	return err
}

func mergePatch(ctx context.Context, api *http.Client, url, token string, change any) error {
	body, err := json.Marshal(change)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPatch, url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+token)
	request.Header.Set("Content-Type", "application/merge-patch+json")
	response, err := api.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK {
		return nil
	}
	why, _ := io.ReadAll(io.LimitReader(response.Body, 1<<10)) // The status says enough without it.
	return fmt.Errorf("%s: %s", response.Status, bytes.TrimSpace(why))
}
