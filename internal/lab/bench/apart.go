package bench

import (
	"bytes"
	"context"
	"encoding/gob"
	"io"
	"os/exec"
	"syscall"

	"larchfield.example/unidose/internal/lab/zones"
	"larchfield.example/unidose/internal/ops/cluster"
)

// A job is what RunApart asks of Serve.
type job struct {
	Row     string
	Options Options
}

// RunApart is Run in a process of its own, which argv starts and which must call Serve.
// A row on zones needs that, to be in a network namespace. So does one with slow disks,
// since watching them can't be undone. And rows that run at once must not share a driver.
func RunApart(ctx context.Context, argv []string, name string, options Options) (*Result, error) {
	row, err := findRow(name)
	if err != nil {
		return nil, err
	}
	var asked, answered bytes.Buffer
	cmd := exec.CommandContext(ctx, argv[0], argv[1:]...)
	cmd.Stdin, cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = &asked, &answered, options.Log, cluster.ChildAttributes()
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	options.Log = nil
	if err := gob.NewEncoder(&asked).Encode(job{name, options}); err != nil {
		return nil, err
	}
	if row.zones != nil {
		err = zones.Isolate(cmd)
	}
	if err == nil {
		err = cmd.Start()
	}
	if err != nil && row.zones != nil {
		return nil, zones.Unavailable(err)
	} else if err != nil {
		return nil, err
	}
	if err := cmd.Wait(); err != nil {
		return nil, err
	}
	result := new(Result)
	return result, gob.NewDecoder(&answered).Decode(result)
}

// Serve runs the one row that RunApart asks for.
func Serve(ctx context.Context, in io.Reader, out, log io.Writer) error {
	var asked job
	if err := gob.NewDecoder(in).Decode(&asked); err != nil {
		return err
	}
	asked.Options.Log = log
	result, err := Run(ctx, asked.Row, asked.Options)
	if err != nil {
		return err
	}
	return gob.NewEncoder(out).Encode(result)
}
