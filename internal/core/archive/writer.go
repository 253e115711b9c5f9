package archive

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"slices"
)

// A Folder holds an archive's files, and perhaps others.
type Folder interface {
	// Open fails unless the file is there.
	Open(name string) (File, error)
	// Create makes an empty file, in place of any with that name. A power cut can't take the name away again.
	Create(name string) (File, error)
	Remove(name string) error
	List() ([]string, error)
	// Blame is given each failure to read, and may add whose fault it is.
	Blame(error) error
}

// A File may be read by many goroutines while one writes further on in it, or closes it.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Sync() error
}

const (
	// SegmentItems is what a replica's segments hold. Larger ones take more memory while they
	// fill, and longer to index at a start. With smaller ones a new name has more filters to pass.
	SegmentItems = 1 << 20
	// segmentBytes ends a segment of large items early.
	segmentBytes = 512 << 20
)

// Options say where an archive is.
type Options struct {
	Folder Folder
	// Secret is used if the archive is new.
	Secret Secret
	// SegmentItems and SegmentBytes, unless zero, make segments smaller, so that a test fills many.
	SegmentItems, SegmentBytes int
}

// A Writer is an open archive. It is for one goroutine at a time.
type Writer struct {
	Options
	logs [kinds]shelf
	// pending is the frames that are gathered for a write.
	pending []byte
	// swept says that the folder has no file that a crash left behind.
	swept bool
}

// A shelf is one log's segments, oldest first. All but the last are sealed.
type shelf struct {
	// retired have expired, but someone may still read them.
	retired, segments []*segment
	expired, last     uint64
}

// Open takes the manifest that was last committed, or nil. It fails if a file is missing or
// short, or if the newest segments or any summary is damaged. It changes no file.
func Open(options Options, manifest []byte) (*Writer, error) {
	w := &Writer{Options: options}
	if w.SegmentItems = cmp.Or(w.SegmentItems, SegmentItems); manifest == nil {
		return w, nil
	}
	head, listings, err := decodeManifest(manifest)
	if err != nil {
		return nil, err
	}
	w.Secret = head.Secret
	for kind := range kinds {
		w.logs[kind] = shelf{expired: head.Expired[kind], last: head.Last[kind]}
	}
	var room []byte
	for _, l := range listings {
		if room, err = w.openSegment(l, room); err != nil {
			return nil, errors.Join(fmt.Errorf("opening the segment %s: %w", fileName(Kind(l.Kind), l.First, ""), err), w.Close())
		}
	}
	return w, nil
}

// openSegment returns the memory that it read into, for the next.
func (w *Writer) openSegment(l listing, room []byte) (_ []byte, err error) {
	kind, s := Kind(l.Kind), &segment{run{first: l.First}, l.Files}
	w.logs[kind].segments = append(w.logs[kind].segments, s)
	if s.items, err = w.Folder.Open(fileName(kind, s.first, itemsSuffix)); err != nil {
		return nil, err
	}
	if _, err := s.items.ReadAt(make([]byte, 1), int64(s.Items.Bytes-1)); err != nil {
		return nil, fmt.Errorf("reading the last of its %d bytes: %w", s.Items.Bytes, err)
	}
	if s.Index.Bytes == 0 {
		return room, s.rebuild(kind, w.Secret)
	}
	if s.sealed.file, err = w.Folder.Open(fileName(kind, s.first, indexSuffix)); err != nil {
		return nil, err
	}
	s.count = int(l.Count)
	if room, err = readChecked(s.sealed.file, s.SummaryAt, s.Index.Bytes, s.SummaryChecksum, room); err != nil {
		return nil, err
	}
	return room, w.logs[kind].takeSummary(s, room)
}

// Skip has a log that is still empty begin after that slot.
func (w *Writer) Skip(kind Kind, slot uint64) { w.logs[kind].expired, w.logs[kind].last = slot, slot }

// Write adds batches, each log's in order, and syncs them. They count once the caller has committed
// the manifest. After an error, nothing more may be written.
func (w *Writer) Write(batches []*Batch) (manifest []byte, err error) {
	head := manifestHead{Secret: w.Secret}
	var listings []listing
	for kind := range kinds {
		if err := w.writeLog(kind, batches); err != nil {
			return nil, err
		}
		log := &w.logs[kind]
		head.Expired[kind], head.Last[kind] = log.expired, log.last
		for _, s := range log.segments {
			listings = append(listings, listing{uint8(kind), s.first, uint32(s.count), s.extents})
		}
	}
	return encodeManifest(head, listings)
}

func (w *Writer) writeLog(kind Kind, batches []*Batch) error {
	log := &w.logs[kind]
	for _, b := range batches {
		if b.kind != kind {
			continue
		}
		if b.first != log.last+1 || b.expired < log.expired {
			return fmt.Errorf("%s from slot %d are written out of turn, with %d to %d in use", kind, b.first, log.expired+1, log.last)
		}
		for first := 0; first < b.count; first += blockItems {
			if err := w.makeRoom(kind); err != nil {
				return err
			}
			w.pending = log.newest().take(w.pending, b, first)
			log.last = log.newest().last()
		}
		log.expired = b.expired
	}
	if err := w.sync(log.newest()); err != nil {
		return err
	}
	for len(log.segments) > 0 && log.segments[0].last() <= log.expired {
		log.retired = append(log.retired, log.segments[0])
		log.segments = slices.Delete(log.segments, 0, 1)
	}
	return nil
}

// newest returns nil if there is no segment.
func (log *shelf) newest() *segment {
	if len(log.segments) == 0 {
		return nil
	}
	return log.segments[len(log.segments)-1]
}

// makeRoom sees to it that the newest segment, and the pending write, can take another block.
func (w *Writer) makeRoom(kind Kind) error {
	log := &w.logs[kind]
	s := log.newest()
	if s == nil {
		return w.beginSegment(kind)
	}
	// One that has begun to expire takes no more, or a quiet cell would never drop it.
	if w.isFull(s) || s.first <= log.expired {
		return w.nextSegment(kind, s)
	}
	if len(w.pending) < writeBytes {
		return nil
	}
	return w.flush(s)
}

// isFull counts the pending frames too. When those are flushed differs by replica, and all must end a segment at the same item.
func (w *Writer) isFull(s *segment) bool {
	return s.count+blockItems > w.SegmentItems || int(s.Items.Bytes)+len(w.pending) >= cmp.Or(w.SegmentBytes, segmentBytes)
}

func (w *Writer) nextSegment(kind Kind, full *segment) error {
	items := full.keyed()
	if err := w.endSegment(kind, full); err != nil {
		return err
	}
	if err := w.beginSegment(kind); err != nil {
		return err
	}
	for way := range items {
		items[way] = 1 << bits.Len(uint(max(items[way], 1)-1))
	}
	w.logs[kind].newest().expect(items)
	return nil
}

func (w *Writer) beginSegment(kind Kind) error {
	log := &w.logs[kind]
	file, err := w.Folder.Create(fileName(kind, log.last+1, itemsSuffix))
	if err == nil {
		log.segments = append(log.segments, &segment{run: run{first: log.last + 1, items: file}})
	}
	return err
}

func (w *Writer) endSegment(kind Kind, s *segment) (err error) {
	if err := w.sync(s); err != nil {
		return err
	}
	if s.sealed.file, err = w.Folder.Create(fileName(kind, s.first, indexSuffix)); err != nil {
		return err
	}
	return w.logs[kind].seal(s, s.sealed.file)
}

func (w *Writer) flush(s *segment) error {
	err := s.Items.write(s.items, w.pending)
	w.pending = w.pending[:0]
	return err
}

// sync has nothing to do unless a frame is pending, since a flush without one is followed by a frame.
func (w *Writer) sync(s *segment) error {
	if len(w.pending) == 0 {
		return nil
	}
	if err := w.flush(s); err != nil {
		return err
	}
	return s.items.Sync()
}

// Version returns all that has been written.
func (w *Writer) Version() *Version {
	v := &Version{}
	for kind := range kinds {
		log := &w.logs[kind]
		copies, runs := make([]run, len(log.segments)), make([]*run, len(log.segments))
		for i, s := range log.segments {
			copies[i], runs[i] = s.run, &copies[i]
		}
		v.logs[kind] = contents{kind: kind, secret: w.Secret, blame: w.Folder.Blame, runs: runs, expired: log.expired, last: log.last}
	}
	return v
}

// Tidy follows the commit of a manifest. It removes the files that neither that needs, nor
// a reader of one of those versions or of a later one.
func (w *Writer) Tidy(inUse ...*Version) (err error) {
	for kind := range kinds {
		log := &w.logs[kind]
		log.retired = slices.DeleteFunc(log.retired, func(s *segment) bool {
			if slices.ContainsFunc(inUse, func(v *Version) bool { return v.logs[kind].expired < s.last() }) {
				return false
			}
			err, w.swept = errors.Join(err, s.close()), false
			return true
		})
	}
	if w.swept {
		return nil
	}
	w.swept = true
	return errors.Join(err, w.removeUnlisted())
}

func (w *Writer) removeUnlisted() error {
	listed := map[string]bool{}
	for kind := range kinds {
		for _, s := range slices.Concat(w.logs[kind].retired, w.logs[kind].segments) {
			listed[fileName(kind, s.first, itemsSuffix)], listed[fileName(kind, s.first, indexSuffix)] = true, s.isSealed()
		}
	}
	names, err := w.Folder.List()
	for _, name := range names {
		if IsFile(name) && !listed[name] {
			err = errors.Join(err, w.Folder.Remove(name))
		}
	}
	return err
}

// Close makes every further read of a file fail.
func (w *Writer) Close() (err error) {
	for _, log := range w.logs {
		for _, s := range slices.Concat(log.retired, log.segments) {
			err = errors.Join(err, s.close())
		}
	}
	return err
}
