package backup

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"time"

	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/node/dump"
	"larchfield.example/unidose/internal/ops/operator"
	"larchfield.example/unidose/internal/ops/survey"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/keys"
	"larchfield.example/unidose/internal/setup/layout"
	"larchfield.example/unidose/internal/sys/reach"
	"larchfield.example/unidose/internal/sys/sleep"
	"larchfield.example/unidose/once/onceclient"
)

const (
	retryGap = 500 * time.Millisecond
	// silence is how long a replica may take to accept a connection, or to answer a ping.
	silence = 5 * time.Second
	// maxStall is how long it may send nothing. It may first wait 20 s for a checkpoint.
	maxStall = 30 * time.Second
)

// A Job backs up the cells of a running deployment.
type Job struct {
	Vault
	Place      *Place
	Deployment *config.Deployment
	Token      string
	Files      layout.Files
	// Patience is how long it goes on trying other replicas, from the first that fails.
	Patience time.Duration
	// Warn is told of trouble that does not fail the backup.
	Warn func(cell string, trouble error)
}

// A replicaError is one that another replica, or a later try, may not meet.
type replicaError struct{ error }

// Run backs up one cell, and then tells the cell so. It may return both a backup and an error.
func (j Job) Run(ctx context.Context, cell *config.Cell) (*Taken, error) {
	asked := map[string]int{}
	for giveUpAt := (time.Time{}); ; {
		taken, err := j.try(ctx, cell, asked)
		if taken != nil {
			for _, loss := range taken.Losses {
				j.Warn(cell.Name, loss)
			}
			if err := j.Place.note(cell.Name); err != nil {
				j.Warn(cell.Name, fmt.Errorf("a later command won't notice if this place is not mounted: %w", err))
			}
			return taken, errors.Join(err, j.tell(ctx, cell, taken))
		}
		giveUpAt = cmp.Or(giveUpAt, time.Now().Add(j.Patience))
		if _, passing := errors.AsType[replicaError](err); !passing || time.Now().After(giveUpAt) || !sleep.For(ctx, retryGap) {
			return nil, err
		}
	}
}

func (j Job) try(ctx context.Context, cell *config.Cell, asked map[string]int) (*Taken, error) {
	from, err := j.choose(ctx, cell, asked)
	if err != nil {
		return nil, err
	}
	asked[from.Name]++
	if err := j.Place.check(ctx, j.Bucket, cell.Name); err != nil {
		return nil, err
	}
	j.Bucket = j.Place.guard(j.Bucket, cell.Name)
	return j.Take(ctx, cell.Name, j.Files, func(ctx context.Context, request dump.Request, begin func(dump.Head) error, take func(dump.Piece) error) error {
		var refusal error
		err := j.ask(ctx, from.URL, request, func(stream io.Reader) error {
			return dump.Read(stream, func(head dump.Head) error {
				refusal = begin(head)
				return refusal
			}, take)
		})
		if problem, ok := errors.AsType[*onceclient.Problem](err); err == refusal || ok && problem.Status < http.StatusTooManyRequests {
			return err
		}
		if err = fmt.Errorf("%s: %w", from.Name, err); errors.Is(err, errStalled) {
			j.Warn(cell.Name, err)
		}
		return replicaError{err}
	})
}

// choose returns a follower that serves and has been asked least often, and one that is not slow if it can.
func (j Job) choose(ctx context.Context, cell *config.Cell, asked map[string]int) (config.Node, error) {
	members := slices.DeleteFunc(j.Deployment.Nodes(""), func(node config.Node) bool { return node.Cell != cell.Name })
	reports, err := survey.AskAs(ctx, j.Deployment.Dir, j.Token, members)
	if err != nil {
		return config.Node{}, err
	}
	var chosen *survey.Report
	err = replicaError{errors.New("no follower is serving")}
	for _, i := range rand.Perm(len(reports)) {
		r := &reports[i]
		switch problem, _ := errors.AsType[*onceclient.Problem](r.Err); {
		case problem != nil && problem.Status == http.StatusUnauthorized:
			err = problem
		case r.Status.Fence != nil:
			err = errors.New("it is fenced, and is not backed up until it serves again")
		case r.Status.Halt != "":
			err = replicaError{fmt.Errorf("it is halted (%s), and is not backed up until it serves again", r.Status.Halt)}
		case r.Status.Role != replica.Follower || !r.Status.Serving:
		case chosen == nil, asked[r.Node.Name] < asked[chosen.Node.Name]:
			chosen = r
		case asked[r.Node.Name] == asked[chosen.Node.Name] && chosen.Status.Slow != "":
			chosen = r
		}
	}
	if chosen == nil {
		return config.Node{}, err
	}
	return chosen.Node, nil
}

func dialUntilSilence(ctx context.Context, network, address string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, silence)
	defer cancel()
	return reach.Dial(ctx, network, address)
}

// ask has a connection of its own, since the answer has no bound in size or in time.
func (j Job) ask(ctx context.Context, replicaURL string, request dump.Request, read func(io.Reader) error) error {
	trust, err := keys.Trusting(j.Deployment.Dir)
	if err != nil {
		return err
	}
	transport := &http.Transport{
		TLSClientConfig: trust, ForceAttemptHTTP2: true, DialContext: dialUntilSilence, TLSHandshakeTimeout: silence,
		HTTP2: &http.HTTP2Config{SendPingTimeout: silence, PingTimeout: silence}, DisableKeepAlives: true,
	}
	ctx, watch := watchForStall(ctx)
	defer watch.end()
	body, _ := json.Marshal(request) // It holds only numbers and bytes.
	post, err := http.NewRequestWithContext(ctx, http.MethodPost, replicaURL+"/v1/backup", bytes.NewReader(body))
	if err != nil {
		return err
	}
	post.Header.Set("Authorization", "Bearer "+j.Token)
	answer, err := transport.RoundTrip(post)
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	defer answer.Body.Close()
	watch.stream = answer.Body
	if answer.StatusCode == http.StatusOK {
		return read(watch)
	}
	problem := &onceclient.Problem{Status: answer.StatusCode}
	_ = json.NewDecoder(watch).Decode(problem) // The status alone is still worth telling.
	return problem
}

func (j Job) tell(ctx context.Context, cell *config.Cell, taken *Taken) error {
	replicas, err := operator.Connect(j.Deployment, j.Token, 1)
	if err != nil {
		return err
	}
	defer replicas.Close()
	ctx, cancel := context.WithTimeout(ctx, j.Patience)
	defer cancel()
	if err := operator.Act(ctx, replicas, cell, &wire.Act{Why: "backup " + taken.Name, Kind: &wire.Act_BackedUpMs{BackedUpMs: taken.AtMS}}); err != nil {
		return fmt.Errorf("the backup is whole, but its age may not show: %w", err)
	}
	return nil
}
