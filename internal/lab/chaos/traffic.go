package chaos

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"time"
)

// orderPatience is how long after it was due an order must have ended.
const orderPatience = 3 * time.Minute

// traffic is `unidose load`, which goes on until it is told to end.
//
// It has a process of its own. In this one, a backlog's hundred thousand senders
// would starve the proxies, and so be a network fault that no healing ends.
type traffic struct {
	// input is closed to end the new orders.
	input    io.Closer
	lastLine atomic.Value
	cancel   context.CancelFunc
	// done is closed when it has exited, and err then says whether all orders ended.
	done chan struct{}
	err  error
}

func (r *rig) startTraffic(ctx context.Context) (_ *traffic, err error) {
	t := &traffic{done: make(chan struct{})}
	ctx, t.cancel = context.WithCancel(ctx)
	cmd := exec.CommandContext(ctx, r.Binary, "load", r.deployment.Dir, "--until-eof", "--duration", "24h",
		"--seed", fmt.Sprint(r.Seed), "--id-prefix", "o", "--rate", fmt.Sprint(r.Rate),
		"--patience", orderPatience.String(), "--history", r.newHistory("history.jsonl"))
	// An interrupt leaves the history whole, for the audit.
	cmd.Cancel, cmd.WaitDelay = func() error { return cmd.Process.Signal(os.Interrupt) }, recoveryLimit
	if t.input, err = cmd.StdinPipe(); err != nil {
		return nil, err
	}
	output, err := cmd.StderrPipe()
	if err != nil {
		return nil, err
	}
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	go func() {
		defer close(t.done)
		for lines := bufio.NewScanner(output); lines.Scan(); {
			t.lastLine.Store(lines.Text())
		}
		if err := cmd.Wait(); err != nil {
			t.err = fmt.Errorf("the load: %w: %s", err, t.lastLine.Load())
			if ctx.Err() == nil {
				r.abort(t.err)
			}
		}
	}()
	return t, nil
}

// newHistory names a history that the audit will read.
func (r *rig) newHistory(file string) string {
	r.histories = append(r.histories, filepath.Join(r.deployment.Dir, file))
	return r.histories[len(r.histories)-1]
}

// abandon gives up on any order that has not ended.
func (t *traffic) abandon() {
	t.cancel()
	<-t.done
}
