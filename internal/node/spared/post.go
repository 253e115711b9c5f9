package spared

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"path/filepath"
	"sync/atomic"
	"time"

	"larchfield.example/unidose/internal/core/succession"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/node/health"
	"larchfield.example/unidose/internal/node/store"
	"larchfield.example/unidose/internal/node/transport"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/keys"
	"larchfield.example/unidose/internal/setup/layout"
	"larchfield.example/unidose/internal/sys/room"
	"larchfield.example/unidose/internal/sys/sleep"
)

// ErrNewPost asks that the process start again, which leaves nothing in memory from its last post.
var ErrNewPost = errors.New("the machine has taken a name, or lost one")

// retryGap is how soon a disk that has failed is tried again.
const retryGap = time.Second

// A Post is what a machine is for one process: the holder of one name, or a spare.
type Post struct {
	*Tracker
	Identity *keys.Identity
	// File is the configuration as the process started, and Began the Deployment then. Machine is the file's table for this one.
	File, Began *config.Deployment
	Machine     config.Replica
	Cell        string
	// Name is the one that it holds, or empty in a spare.
	Name string
	// Term ends when its disk says that it has another post.
	Term context.Context

	endTerm, close context.CancelFunc
	// id is that of Name. disk is the id of the name whose disk a spare still has.
	id, disk uint64
	// word says only what is on its disk. So whoever has heard it can hear it again after a power cut.
	word atomic.Pointer[wire.Word]
}

// Open finds a machine's post, as its disk has it, and follows the configuration and the cells until Close.
func Open(file *config.Deployment, machine string) (*Post, error) {
	cell, own, err := file.Machine(machine)
	if err != nil {
		return nil, err
	}
	p := &Post{File: file, Machine: own, Cell: cell.Name}
	if p.Identity, err = keys.Load(file.Dir, machine); err != nil {
		return nil, err
	}
	holders := map[string]*wire.Holders{cell.Name: store.ReadHolders(own.Data)}
	p.Began = file.Seated(holders)
	if cell, p.id = p.Began.HeldBy(machine); p.id != 0 {
		p.Name = cell.Replicas[p.id-1].Name
	}
	if err := p.findDisk(cell); err != nil {
		return nil, err
	}
	if err := p.settle(cell.Seating()); err != nil {
		return nil, err
	}

	ctx, stop := context.WithCancel(context.Background())
	p.Tracker, p.close = NewTracker(ctx, p.Identity), stop
	p.machine, p.cell, p.holders = machine, cell.Name, holders
	p.Term, p.endTerm = context.WithCancel(context.Background())
	p.Configure(file, file.CellNames())
	go file.Watch(ctx, func(latest *config.Deployment) { p.Configure(latest, latest.CellNames()) })
	go p.Watch(ctx, func(*config.Deployment) { p.keep(ctx) })
	return p, nil
}

// Close stops all that the post does.
func (p *Post) Close() { p.close() }

// findDisk leaves a replica's own disk to its store, even if that is damaged.
func (p *Post) findDisk(cell *config.Cell) (err error) {
	if !cell.HasSpares() {
		return nil
	}
	var names []string
	for _, replica := range cell.Replicas {
		names = append(names, replica.Name)
	}
	if p.disk, err = store.NameOn(p.Machine.Data, p.Began.ID, names); p.id == 0 {
		return err
	}
	if p.disk == p.id {
		p.disk = 0
	}
	return nil
}

// keep writes the cell's latest holders to the disk, and does what follows from them.
func (p *Post) keep(ctx context.Context) {
	for complained := false; p.Term.Err() == nil; complained = true {
		cell, err := p.Deployment().Cell(p.Cell)
		if err != nil || succession.Compare(cell.Holders, p.Word().Holders) == 0 {
			return
		}
		seating := cell.Seating()
		if err = store.WriteHolders(p.Machine.Data, cell.Holders); err == nil && seating.NameOf(p.Machine.Name) != p.id {
			p.endTerm()
		} else if err == nil {
			err = p.settle(seating)
		}
		if err == nil || !sleep.For(ctx, retryGap) {
			return
		}
		if !complained {
			slog.Error("could not take up the cell's new holders, and will keep trying", "error", err)
		}
	}
}

// settle erases a disk that is no longer needed, and gives the machine its word.
func (p *Post) settle(seating succession.Seating) error {
	if p.disk != 0 && seating.MayErase(p.Machine.Name, p.disk) {
		slog.Warn("erasing the disk of a name that is now another machine's", "name", seating.Machines[p.disk-1].Name, "machine", seating.Holder(p.disk))
		if err := store.Erase(store.Options{Dir: p.Machine.Data, MarkerDir: p.Began.MarkerDir, Deployment: p.Began.ID, Machine: p.Machine.Name}); err != nil {
			return err
		}
		p.disk = 0
	}
	p.word.Store(seating.Word(p.Machine.Name, p.disk))
	return nil
}

// Word returns what the machine says of itself. It must not be changed.
func (p *Post) Word() *wire.Word { return p.word.Load() }

// Tell sends the machine's word to a node of the deployment, for as long as that listens.
func (p *Post) Tell(conn *transport.Conn) {
	ctx, hangUp := context.WithCancel(p.ctx)
	defer hangUp()
	conn.SetPatience(0) // The listener says nothing, and one that has gone makes a write fail.
	go func() {
		defer hangUp()
		_ = conn.Receive(&wire.Word{})
	}()
	for conn.Send(p.wordToTell()); sleep.For(ctx, succession.WordGap); {
		conn.Send(p.wordToTell())
	}
}

// wordToTell makes no offer from a full disk, which would keep a name from a spare that could catch up.
func (p *Post) wordToTell() *wire.Word {
	word := p.Word()
	if word.Offers && p.isFull() {
		return &wire.Word{Holders: word.Holders, Only: word.Only}
	}
	return word
}

// isFull goes by the nearest folder that exists, since a spare may never have made its own.
func (p *Post) isFull() bool {
	dir := p.Machine.Data
	disk, err := room.Of(dir)
	for errors.Is(err, fs.ErrNotExist) && dir != filepath.Dir(dir) {
		dir = filepath.Dir(dir)
		disk, err = room.Of(dir)
	}
	return disk.Judge(room.Use{}, room.Reading{}).State == room.Full
}

// PassWords has each word of the cell's other machines passed on from now on.
func (p *Post) PassWords(pass func(machine string, word *wire.Word)) { p.passWord.Store(&pass) }

// Learn takes holders that the machine's own replica has. It never waits for the disk.
func (p *Post) Learn(holders *wire.Holders) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if succession.Compare(holders, p.holders[p.Cell]) > 0 {
		p.adopt(p.Cell, holders)
	}
}

// Describe is for a spare's status.
func (p *Post) Describe() *health.Spares {
	cell, _ := p.Began.HeldBy(p.Machine.Name)
	word := p.Word()
	spares := &health.Spares{Machine: p.Machine.Name, Holders: health.DescribeHolders(cell.Seated(word.Holders).Seating()), DiskFull: p.isFull()}
	if word.Only != 0 {
		spares.Keeps = cell.Replicas[word.Only-1].Name
	}
	return spares
}

// Holdings returns the key that a spare holds. It counts as recovering, since its cell can't rest on it.
func (p *Post) Holdings() *wire.Holdings {
	view := p.Identity.View()
	holding := view.Holding()
	holding.OldPlacement, holding.Recovering = layout.HasOldPlacement(p.Began, view), true
	return &wire.Holdings{List: []*wire.Holding{holding}}
}
