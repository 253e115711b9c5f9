package spared

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"google.golang.org/protobuf/proto"

	"larchfield.example/unidose/internal/core/invariant"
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

const (
	// retryGap is how soon a disk that has failed is tried again.
	retryGap = time.Second
	// lingerTime is enough to hear two machines, and to sync what they say.
	lingerTime = time.Second
	// idleWordGap is for a cell with no spares, where the word only keeps its connection alive.
	idleWordGap = time.Second
)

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
	// id is that of Name.
	id uint64
	// keeping is held to change the folder. disk is what that has of a name which the machine does not hold.
	keeping sync.Mutex
	disk    succession.Disk
	// has is what its replica last answered the earlier holders of its name.
	has atomic.Pointer[[]*wire.Point]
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
	holders := map[string]*wire.Holders{cell.Name: firstHolders(file, *cell, own)}
	p.Began = file.Seated(holders)
	if cell, p.id = p.Began.HeldBy(machine); p.id != 0 {
		p.Name = cell.Replicas[p.id-1].Name
	}
	if err := p.findDisk(cell); err != nil {
		return nil, err
	}
	if err := p.settle(cell.Seating(), nil); err != nil {
		return nil, err
	}

	// The tracker dials before any replica has read its log, so the machine keeps the revocations beside that.
	stopRemembering := p.Identity.Remember(filepath.Join(own.Data, store.RevokedFile))
	ctx, stop := context.WithCancel(context.Background())
	p.Tracker, p.close = NewTracker(ctx, p.Identity), func() { stop(); stopRemembering() }
	p.machine, p.cell, p.holders = machine, cell.Name, holders
	p.Term, p.endTerm = context.WithCancel(context.Background())
	p.follow(file)
	go file.Watch(ctx, p.follow)
	if p.disk.Name != 0 {
		go p.awaitSuccessor(ctx)
	}
	go p.Watch(ctx, func(*config.Deployment) { p.keep(ctx) })
	return p, nil
}

// firstHolders returns those in the machine's file. If it has none, a disk of another name than the machine's own says how it came by that.
func firstHolders(d *config.Deployment, cell config.Cell, own config.Replica) *wire.Holders {
	if holders := readHolders(d, cell, own.Data); holders != nil {
		return holders
	}
	id, _ := nameOn(d, cell, own.Data) // findDisk complains of a folder that can't be read.
	if id == 0 || cell.Replicas[id-1].Name == own.Name {
		return nil
	}
	disk, _ := store.Leftover(store.Options{Dir: own.Data, MarkerDir: d.MarkerDir, Deployment: d.ID, Name: cell.Replicas[id-1].Name, Machine: own.Name})
	return disk.Holders
}

// Close stops all that the post does.
func (p *Post) Close() { p.close() }

// follow goes by a version of the configuration. The first five machines may have swapped names though no spare
// is left, so it always follows its own cell. It may ask any machine of another, and needs only to know which run.
func (p *Post) follow(file *config.Deployment) {
	cells := []string{p.Cell}
	for _, cell := range file.Cells {
		if cell.HasSpares() || p.knowsHoldersOf(cell.Name) {
			cells = append(cells, cell.Name)
		}
	}
	p.Configure(file, cells)
}

// folder is for the disk of the name with that id.
func (p *Post) folder(id uint64) store.Options {
	cell, _ := p.Began.HeldBy(p.Machine.Name)
	return store.Options{Dir: p.Machine.Data, MarkerDir: p.Began.MarkerDir, Deployment: p.Began.ID, Name: cell.Replicas[id-1].Name, Machine: p.Machine.Name}
}

// findDisk leaves a replica's own disk to its store, even if that is damaged.
func (p *Post) findDisk(cell *config.Cell) error {
	id, err := nameOn(p.Began, *cell, p.Machine.Data)
	switch {
	case err != nil && p.id == 0:
		return err
	case id == 0, id == p.id:
		return nil
	}
	p.disk.Name = id
	if err := p.readDisk(); err != nil {
		slog.Error("could not read the disk of a name that is now another machine's, and keeps it", "error", err)
	}
	return nil
}

// readDisk does nothing once it has succeeded, or has found the disk damaged.
func (p *Post) readDisk() error {
	if p.disk.Name == 0 || p.disk != (succession.Disk{Name: p.disk.Name}) {
		return nil
	}
	disk, err := store.Leftover(p.folder(p.disk.Name))
	if disk.Name = p.disk.Name; disk.Damaged {
		slog.Warn("the disk of a name that is now another machine's is damaged", "error", err)
		err = nil
	}
	p.disk = disk
	return err
}

// keep writes the cell's latest holders to the disk, and does what follows from them.
func (p *Post) keep(ctx context.Context) (keepsDisk bool) {
	p.keeping.Lock()
	defer p.keeping.Unlock()
	for complained := false; p.Term.Err() == nil; complained = true {
		err := p.takeUp()
		if err == nil || !sleep.For(ctx, retryGap) {
			break
		}
		if !complained {
			slog.Error("could not take up the cell's new holders, and will keep trying", "error", err)
		}
	}
	return p.disk.Name != 0
}

// awaitSuccessor looks at its word until the machine has no disk.
func (p *Post) awaitSuccessor(ctx context.Context) {
	for sleep.For(ctx, succession.WordGap) && p.keep(ctx) {
	}
}

func (p *Post) takeUp() error {
	cell, err := p.Deployment().Cell(p.Cell)
	if err != nil {
		return nil // The file no longer has the cell.
	}
	seating, news := cell.Seating(), succession.Compare(cell.Holders, p.Word().Holders)
	invariant.Assert(news >= 0, "a machine's holders only go forward")
	if news > 0 {
		if err := p.write(seating); err != nil {
			return err
		}
	}
	if seating.NameOf(p.Machine.Name) != p.id {
		p.endTerm()
		return nil
	}
	unread := p.readDisk()
	return errors.Join(unread, p.settle(seating, p.heard()))
}

func (p *Post) write(seating succession.Seating) error {
	cell, _ := p.Began.HeldBy(p.Machine.Name)
	err := WriteHolders(p.Began, *cell, p.Machine.Data, seating.Holders)
	disk := cmp.Or(p.disk.Name, p.id)
	if !errors.Is(err, syscall.ENOSPC) || disk == 0 || disk == seating.NameOf(p.Machine.Name) {
		return err
	}
	if err := store.MakeRoom(p.folder(disk)); err != nil {
		return err
	}
	return WriteHolders(p.Began, *cell, p.Machine.Data, seating.Holders)
}

// settle rids the folder of a disk that is no longer needed, and gives the machine its word.
func (p *Post) settle(seating succession.Seating, heard succession.Hearsay) error {
	if fate := seating.FateOf(p.Machine.Name, p.disk, heard); fate != succession.Keep {
		doing, do := "erasing", store.Erase
		if fate == succession.SetAside {
			doing, do = "setting aside", store.SetAside
		}
		folder := p.folder(p.disk.Name)
		slog.Warn(doing+" the disk of a name that is now another machine's", "name", folder.Name, "machine", seating.Holder(p.disk.Name))
		if err := do(folder); err != nil {
			return err
		}
		p.disk = succession.Disk{}
	}
	word := seating.Word(p.Machine.Name, p.disk)
	word.Cell, word.Versions = p.Cell, p.Began.App.Rules.Versions()
	p.word.Store(word)
	return nil
}

// Linger gives a machine whose replica can't start the time to hear that it has lost its name, and reports whether it has.
func (p *Post) Linger(ctx context.Context) bool {
	if cell, _ := p.File.HeldBy(p.Machine.Name); cell.HasSpares() {
		select {
		case <-p.Term.Done():
		case <-ctx.Done():
		case <-time.After(lingerTime):
		}
	}
	return p.Term.Err() != nil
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
	for conn.Send(p.wordToTell()); sleep.For(ctx, p.wordGap()); {
		conn.Send(p.wordToTell())
	}
}

func (p *Post) wordGap() time.Duration {
	if cell, err := p.Deployment().Cell(p.Cell); err == nil && !cell.HasSpares() {
		return idleWordGap
	}
	return succession.WordGap
}

// Answer has its word say which of the entries that it was asked about its replica has.
func (p *Post) Answer(has []*wire.Point) { p.has.Store(&has) }

// wordToTell makes no offer from a full disk, which would keep a name from a spare that could catch up.
func (p *Post) wordToTell() *wire.Word {
	word := proto.CloneOf(p.Word())
	word.Offers = word.Offers && !p.isFull()
	if has := p.has.Load(); has != nil {
		word.Has = *has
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
	spares.KeepsDamaged = (&store.Store{Options: store.Options{Dir: p.Machine.Data}}).KeepsDamaged()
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
