package replicad

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/setup/access"
	"larchfield.example/unidose/internal/sys/durable"
	"larchfield.example/unidose/internal/sys/sleep"
)

// A vouch can't pass through the log, since the cell has no majority until it has taken effect.
// So its act waits in a file in the data folder, through any restart, until the log has it.

const (
	vouchSuffix = ".vouch"
	// vouchShare is the share of the replica that this takes. It is no tenant's name.
	vouchShare = "/vouch"
	vouchGap   = 500 * time.Millisecond
	// heldVouchGap is how often a vouch that waits for peers is tried again.
	heldVouchGap = 20 * time.Millisecond
)

// ThisMachine names the machine by its id and its host name, since either may be missing or be a clone's.
func ThisMachine() uint64 {
	id, _ := os.ReadFile("/etc/machine-id") // Not every system has one.
	host, _ := os.Hostname()
	return xxhash.Sum64String(string(id)+"\x00"+host) | 1
}

// A vouch is an operator's word, and the name of the token that gave it.
type vouch struct {
	by   string
	word replica.Word
}

// Vouch passes on the operator's word that this replica's disk is current. by names the operator's
// token, which gets access.ErrUnauthorized if it has ended. A replica that hears too few peers to know
// that holds the word until it hears more. It could not serve before then anyway.
func (n *Node) Vouch(by string, word replica.Word) error {
	given := vouch{by, word}
	if err := n.takeVouch(given); errors.Is(err, replica.ErrTooFewPeers) {
		go n.holdVouch(given)
	} else if err != nil {
		return err
	}
	return n.noteVouch(by, n.occasion, "the disk of "+n.member(n.id).Name+" is current")
}

func (n *Node) holdVouch(held vouch) {
	if _, already := n.heldVouches.LoadOrStore(held, nil); already {
		return
	}
	defer n.heldVouches.Delete(held)
	slog.Warn("a vouch takes effect once this replica hears two peers, and is lost if it stops first", "by", held.by)
	err := replica.ErrTooFewPeers
	for errors.Is(err, replica.ErrTooFewPeers) && sleep.For(n.ctx, heldVouchGap) {
		err = n.takeVouch(held)
	}
	if err != nil {
		slog.Warn("a vouch that waited for peers has failed", "by", held.by, "error", err)
	}
}

func (n *Node) takeVouch(given vouch) error {
	err := errStopped
	n.withEngine(func() { err = n.core.VouchAs(given.by, given.word) })
	if errors.Is(err, replica.ErrBarred) {
		return access.ErrUnauthorized
	}
	return err
}

// noteVouch makes one act of all the vouches that have the same giver and occasion.
func (n *Node) noteVouch(by, occasion, why string) error {
	member := n.member(n.id)
	act := &wire.Act{
		Id: xxhash.Sum64String(fmt.Sprintln(member.Name, by, occasion)), By: by, Why: why,
		Kind: &wire.Act_Vouch{Vouch: member.Name},
	}
	n.noting.Lock()
	defer n.noting.Unlock()
	return durable.Replace(filepath.Join(member.Data, fmt.Sprint(act.Id, vouchSuffix)), bytes.NewReader(wire.Marshal(act)))
}

// noteVouchInMarker is for a vouch that was given on the machine, with no token, while the replica was stopped.
func (n *Node) noteVouchInMarker(marker *wire.Marker) error {
	if !marker.GetVouched() {
		return nil
	}
	return n.noteVouch(n.ownName(), fmt.Sprint(marker.Incarnation, marker.Syncs), "somebody on its machine vouched for its disk while it was stopped")
}

func (n *Node) recordVouches() {
	folder := n.member(n.id).Data
	for sleep.For(n.ctx, vouchGap) {
		files, _ := os.ReadDir(folder) // The store will find out if the disk has failed.
		for _, file := range files {
			if strings.HasSuffix(file.Name(), vouchSuffix) {
				n.recordVouch(filepath.Join(folder, file.Name()))
			}
		}
	}
}

func (n *Node) recordVouch(path string) {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return
	}
	if act := (&wire.Act{}); act.UnmarshalVT(encoded) != nil || act.GetVouch() == "" {
		slog.Error("the note of a vouch is damaged, so the cell will have no act for it", "path", path)
	} else {
		answer := n.Do(n.ctx, &replica.Request{Tenant: vouchShare, Command: &wire.Command{Kind: &wire.Command_Act{Act: act}}}, vouchGap)
		if answer.Unavailable || answer.Refusal != engine.Accepted {
			return
		}
	}
	_ = os.Remove(path) // If it stays it is sent again, and takes effect only once.
}
