package archive

import (
	"bufio"
	"errors"
	"io"
	"strings"
)

// Replicas write the same batches, so their files of items come out the same. Nothing else rests
// on that. A mended file counts only if it has the checksum in its own disk's manifest.

// ErrUnmended means that the copies at hand don't add up to what a manifest lists.
var ErrUnmended = errors.New("no sound copy of it was found")

// Listed is a segment, as a manifest has it.
type Listed struct {
	listing
	secret Secret
}

// NamedIn returns those of a manifest's segments that an error's text blames.
func NamedIn(text string, manifest []byte) (named []Listed, err error) {
	if manifest == nil {
		return nil, nil
	}
	head, listings, err := decodeManifest(manifest)
	for _, l := range listings {
		if strings.Contains(text, fileName(Kind(l.Kind), l.First, "")) {
			named = append(named, Listed{l, head.Secret})
		}
	}
	return named, err
}

// Items is the file of its items.
func (l listing) Items() FileStart { return l.file(itemsSuffix, l.Files.Items) }

// Index has no Bytes until the segment is sealed.
func (l listing) Index() FileStart { return l.file(indexSuffix, l.Files.Index) }

func (l listing) file(suffix string, e extent) FileStart {
	return FileStart{fileName(Kind(l.Kind), l.First, suffix), int64(e.Bytes), e.Checksum}
}

// MendItems writes that file anew. It takes each run of frames from the first copy that has them sound.
func (l Listed) MendItems(to File, copies []io.ReaderAt) error {
	var written extent
	var frames []byte
	for written.Bytes < l.Files.Items.Bytes {
		frames = frames[:0]
		for _, from := range copies {
			if frames = appendSoundFrames(frames, from, written.Bytes, l.Files.Items.Bytes); len(frames) > 0 {
				break
			}
		}
		if len(frames) == 0 {
			break
		}
		if err := written.write(to, frames); err != nil {
			return err
		}
	}
	if written != l.Files.Items {
		return ErrUnmended
	}
	return to.Sync()
}

// appendSoundFrames stops at a bad one, or once it has enough for a write.
func appendSoundFrames(to []byte, file io.ReaderAt, at, end uint32) []byte {
	from := bufio.NewReaderSize(io.NewSectionReader(file, int64(at), int64(end-at)), int(min(end-at, writeBytes+writeBytes/4)))
	var frame []byte
	for err := error(nil); len(to) < writeBytes; at += uint32(len(frame)) {
		if frame, err = readFrame(from, end-at, frame); err != nil {
			break
		}
		to = append(to, frame...)
	}
	return to
}

// MendIndex writes that file anew, from sound items.
func (l Listed) MendIndex(to, items File) error {
	written, err := l.writeIndex(to, items)
	if err == nil && written != l.Files {
		return ErrUnmended
	}
	return err
}

func (l Listed) writeIndex(to, items File) (extents, error) {
	s := &segment{run{first: l.First, items: items}, extents{Items: l.Files.Items}}
	err := s.rebuild(Kind(l.Kind), l.secret)
	if err == nil {
		err = new(shelf).seal(s, to)
	}
	return s.extents, err
}
