package enginebench

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
)

// A process is a host, as the world sees it.
type process struct {
	link
	command *exec.Cmd
	// answers is closed when the process has ended. Then err says how.
	answers chan frame
	err     error
}

// startProcess returns once the engine is ready for an entry.
func startProcess(ctx context.Context, args []string, dir string) (*process, error) {
	self, selfErr := os.Executable()
	itsEntries, entries, entriesErr := os.Pipe()
	answers, itsAnswers, answersErr := os.Pipe()
	if err := cmp.Or(selfErr, entriesErr, answersErr); err != nil {
		return nil, err
	}
	var output bytes.Buffer
	// There is room for every answer that can be due, so that the engine never waits to be heard.
	p := &process{link: link{in: answers, out: entries}, command: exec.CommandContext(ctx, self, args...), answers: make(chan frame, lagEntries+1)}
	p.command.Env, p.command.ExtraFiles = append(os.Environ(), dirVariable+"="+dir), []*os.File{itsEntries, itsAnswers}
	p.command.Stdout, p.command.Stderr = &output, &output
	if err := cmp.Or(p.command.Start(), itsEntries.Close(), itsAnswers.Close()); err != nil {
		return nil, err
	}
	go func() {
		defer close(p.answers)
		for f, err := p.receive(nil); err == nil; f, err = p.receive(nil) {
			p.answers <- f
		}
		if err := cmp.Or(p.command.Wait(), answers.Close(), entries.Close()); err != nil {
			p.err = fmt.Errorf("the engine's process: %w\n%s", cmp.Or(ctx.Err(), err), &output)
		}
	}()
	_, err := p.next()
	return p, err
}

func (p *process) next() (frame, error) {
	f, running := <-p.answers
	if !running {
		return nil, cmp.Or(p.err, errors.New("the engine's process ended too soon"))
	}
	return f, nil
}

// tell gives the cause, if the process has ended.
func (p *process) tell(f frame) error {
	if err := p.send(f); err != nil {
		return cmp.Or(p.wait(), err)
	}
	return nil
}

func (p *process) wait() error {
	for range p.answers {
	}
	return p.err
}

func (p *process) kill() {
	_ = p.command.Process.Kill() // It may have ended already.
	_ = p.wait()
}
