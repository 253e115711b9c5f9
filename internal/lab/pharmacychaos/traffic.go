package pharmacychaos

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"larchfield.example/unidose/internal/lab/chaos"
)

// play runs `unidose load`, which goes on until its input is closed.
//
// It has a process of its own. In this one, a backlog's hundred thousand senders
// would starve the proxies, and so be a network fault that no healing ends.
func (r *run) play(ctx context.Context, end <-chan struct{}) error {
	cmd := exec.CommandContext(ctx, r.Binary, "load", r.Deployment.Dir, "--until-eof", "--duration", "24h",
		"--seed", fmt.Sprint(r.Seed), "--id-prefix", "o", "--rate", fmt.Sprint(r.Rate),
		"--patience", chaos.Patience.String(), "--follow", "3", "--history", r.loadHistory)
	// An interrupt leaves the history whole, for the audit.
	cmd.Cancel, cmd.WaitDelay = func() error { return cmd.Process.Signal(os.Interrupt) }, chaos.RecoveryLimit
	input, err := cmd.StdinPipe()
	if err != nil {
		return err
	}
	output, err := cmd.StderrPipe()
	if err != nil {
		return err
	}
	if err := cmd.Start(); err != nil {
		return err
	}
	go func() {
		select {
		case <-end:
			_ = input.Close() // It may have exited.
		case <-ctx.Done():
		}
	}()
	for lines := bufio.NewScanner(output); lines.Scan(); {
		r.lastLine.Store(lines.Text())
	}
	if err = cmd.Wait(); err != nil {
		err = fmt.Errorf("%w: %s", err, r.lastLine.Load())
	}
	if err != nil && strings.HasSuffix(err.Error(), "orders were left unfinished") {
		// The audit reports that, once the cells have said which of those they admitted.
		r.gaveUp, err = fmt.Errorf("the load: %w", err), nil
	}
	return err
}

// newHistory names a history that the audit will read.
func (r *run) newHistory(file string) string {
	path := filepath.Join(r.Deployment.Dir, file)
	r.histories = append(r.histories, path)
	return path
}
