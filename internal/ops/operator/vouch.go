package operator

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/user"
	"strconv"
	"syscall"
	"time"

	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/node/replicad"
	"larchfield.example/unidose/internal/node/store"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/sys/sleep"
	"larchfield.example/unidose/once/onceclient"
)

const vouchRetryGap = 100 * time.Millisecond

// Vouch attests that the named replica's disk is current: to the replica if it
// runs, or else by a marker if its data folder is on this machine. While the
// replica may be starting or out of reach, it keeps trying until ctx ends.
func Vouch(ctx context.Context, deployment *config.Deployment, replicas *onceclient.Client, name string, word replica.Word) (running bool, err error) {
	cell, id, err := deployment.Replica(name)
	if err != nil {
		return false, err
	}
	member := cell.Replicas[id-1]
	tell := replicas.Vouch
	if word.OldMachineIsOff {
		tell = replicas.VouchMoved
	}
	for {
		err := tell(ctx, member.URL())
		if problem, ok := errors.AsType[*onceclient.Problem](err); err == nil || ok && problem.Status < http.StatusInternalServerError {
			return true, err
		}
		// Only a refusal shows that it is stopped, and not running somewhere else.
		if errors.Is(err, syscall.ECONNREFUSED) {
			if err = vouchForDisk(deployment, member, word); !errors.Is(err, syscall.EWOULDBLOCK) { // or else it has just started
				return false, err
			}
		}
		if !sleep.For(ctx, vouchRetryGap) {
			return false, fmt.Errorf("%w (last attempt: %v)", ctx.Err(), err)
		}
	}
}

func vouchForDisk(deployment *config.Deployment, member config.Replica, word replica.Word) error {
	if files, _ := os.ReadDir(member.Data); len(files) == 0 {
		return fmt.Errorf("it is not running, and %s holds no disk on this machine", member.Data)
	}
	if err := checkOwner(member.Data, os.Geteuid()); err != nil {
		return err
	}
	// After a failure in the background, the store may never return.
	result := make(chan error, 1)
	finish := func(err error) {
		select {
		case result <- err:
		default:
		}
	}
	go func() {
		finish(store.Vouch(replicad.StoreOptions(deployment, member, finish), replicad.ThisMachine(), word))
	}()
	return <-result
}

// checkOwner refuses any user but the replica's own, even root. The replica could read neither the
// marker nor any other file that such a user made, and would start untrusted or not at all.
func checkOwner(data string, uid int) error {
	info, err := os.Stat(data)
	if err != nil {
		return err
	}
	stat, known := info.Sys().(*syscall.Stat_t)
	if !known || int(stat.Uid) == uid {
		return nil
	}
	owner := strconv.Itoa(int(stat.Uid))
	if named, err := user.LookupId(owner); err == nil {
		owner = named.Username
	}
	return fmt.Errorf("it is not running, and %s belongs to the user %s: run this as that user, or start the replica first", data, owner)
}
