package cluster

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"larchfield.example/unidose/internal/setup/config"
)

const (
	// stopGrace is how long a node has between SIGTERM and SIGKILL. A shim also has the time of its longest call.
	stopGrace = 10 * time.Second
	// lastLineBytes bounds how much of a log an error quotes.
	lastLineBytes = 512
)

// process is one run of a node.
type process struct {
	name    string
	logFile string
	cmd     *exec.Cmd
	grace   time.Duration

	paused     atomic.Bool
	askedToEnd atomic.Bool
	// done is closed once the process has been reaped and cmd.ProcessState set.
	done chan struct{}
}

func graceOf(d *config.Deployment, node string) (grace time.Duration) {
	for _, system := range d.Fronted(node) {
		grace = max(grace, d.TimingOf(system).Call.Duration)
	}
	return grace + stopGrace
}

func startProcess(node config.Node, logFile string, grace time.Duration, onExit func(string, error)) (*process, error) {
	if err := os.MkdirAll(filepath.Dir(logFile), 0o700); err != nil {
		return nil, err
	}
	log, err := os.OpenFile(logFile, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer log.Close()

	cmd := exec.Command(node.Command[0], node.Command[1:]...)
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = log, log, ChildAttributes()
	p := &process{name: node.Name, logFile: logFile, cmd: cmd, grace: grace, done: make(chan struct{})}
	started := make(chan error)
	go p.run(started, onExit)
	if err := <-started; err != nil {
		return nil, err
	}
	return p, nil
}

func (p *process) run(started chan<- error, onExit func(string, error)) {
	// Linux sends the parent-death signal when the starting thread ends, not the
	// process, so keep that thread for as long as the child lives.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	err := p.cmd.Start()
	started <- err
	if err != nil {
		return
	}
	_ = p.cmd.Wait() // ProcessState tells how it ended
	close(p.done)
	if err := p.crash(); err != nil && onExit != nil {
		onExit(p.name, err)
	}
}

func (p *process) ended() bool {
	select {
	case <-p.done:
		return true
	default:
		return false
	}
}

// crash returns an error if the process ended without being asked to.
func (p *process) crash() error {
	if !p.ended() || p.askedToEnd.Load() {
		return nil
	}
	return p.exitError()
}

func (p *process) exitError() error {
	return fmt.Errorf("%s ended (%v); %s ends with %q", p.name, p.cmd.ProcessState, p.logFile, lastLine(p.logFile))
}

func (p *process) signal(signal syscall.Signal) error {
	if err := p.cmd.Process.Signal(signal); err != nil && !errors.Is(err, os.ErrProcessDone) {
		return fmt.Errorf("signalling %s: %w", p.name, err)
	}
	return nil
}

func (p *process) kill() error {
	p.askedToEnd.Store(true)
	if err := p.signal(syscall.SIGKILL); err != nil {
		return err
	}
	<-p.done
	return nil
}

func (p *process) stop() error {
	p.askedToEnd.Store(true)
	// A paused process would not see the SIGTERM.
	if err := errors.Join(p.signal(syscall.SIGTERM), p.signal(syscall.SIGCONT)); err != nil {
		return err
	}
	select {
	case <-p.done:
	case <-time.After(p.grace):
		return errors.Join(fmt.Errorf("%s outlived SIGTERM by %v and was killed", p.name, p.grace), p.kill())
	}
	// A node that was still starting had no handler yet, and died of the signal.
	status := p.cmd.ProcessState.Sys().(syscall.WaitStatus)
	if p.cmd.ProcessState.Success() || status.Signal() == syscall.SIGTERM {
		return nil
	}
	return p.exitError()
}

// lastLine returns the last line of a log, or "" if it cannot be read.
func lastLine(path string) string {
	log, err := os.Open(path)
	if err != nil {
		return ""
	}
	defer log.Close()
	_, _ = log.Seek(-lastLineBytes, io.SeekEnd) // a shorter log is read from its start
	tail, _ := io.ReadAll(io.LimitReader(log, lastLineBytes))
	text := strings.TrimSpace(string(tail))
	return text[strings.LastIndexByte(text, '\n')+1:]
}
