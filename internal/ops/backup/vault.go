// Package backup keeps each cell's dump, encrypted, in a bucket, and fills new disks from it.
//
// A cell has a folder there. Each backup takes a name that sorts after all in that folder, and writes only
//
//	NAME.config     the deployment's files, first
//	NAME.ID.piece   each piece of the dump that the newest backup lacks
//	NAME.manifest   the list of all its objects, last
//
// Beside those the folder has a note of each token that was revoked: see revoked.go.
//
// No object is ever changed. Each is compressed with zstd, and then encrypted with age.
// prune.go says why backups need no lock, and journal/backup.md has the reasons.
package backup

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync"

	"filippo.io/age"
	"github.com/klauspost/compress/zstd"

	"larchfield.example/unidose/internal/sys/bucket"
)

// These are why a backup is refused.
var (
	ErrNone     = errors.New("there is no backup")
	ErrPartial  = errors.New("the backup is partial")
	ErrDamaged  = errors.New("the backup is damaged")
	ErrWrongKey = errors.New("this is the wrong key for the backup")
)

// atOnce is how many objects travel side by side.
const atOnce = 8

// A Vault is a bucket and the key to it.
type Vault struct {
	Bucket bucket.Bucket
	Key    *age.HybridIdentity
}

// Only an option can make either fail.
var (
	compressor = sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(2))
		return encoder
	})
	decompressor = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(atOnce))
		return decoder
	})
)

// put succeeds only once the store has given the same bytes back.
func (v Vault) put(ctx context.Context, cell, name string, plain []byte) (storedBytes int64, err error) {
	var sealed bytes.Buffer
	sealing, err := age.Encrypt(&sealed, v.Key.Recipient())
	if err != nil {
		return 0, err
	}
	_, err = sealing.Write(compressor().EncodeAll(plain, nil))
	if err := errors.Join(err, sealing.Close()); err != nil {
		return 0, err
	}
	path := cell + "/" + name
	if err := v.Bucket.Put(ctx, path, sealed.Bytes()); err != nil {
		return 0, err
	}
	stored, err := v.fetch(ctx, cell, name)
	if err != nil {
		return 0, err
	}
	if !bytes.Equal(stored, sealed.Bytes()) { // It is deleted, since such a manifest would hide the sound one before it.
		return 0, errors.Join(fmt.Errorf("the store has not kept %s as it was sent", path), v.Bucket.Delete(ctx, path))
	}
	return int64(len(stored)), nil
}

// fetch believes that an object is missing only if the list lacks it too. A gateway's 404 looks like the store's.
func (v Vault) fetch(ctx context.Context, cell, name string) ([]byte, error) {
	sealed, err := v.Bucket.Get(ctx, cell+"/"+name)
	if !errors.Is(err, fs.ErrNotExist) {
		return sealed, err
	}
	objects, err := v.Bucket.List(ctx, cell)
	if err != nil {
		return nil, err
	}
	if _, listed := objects[name]; listed {
		return nil, fmt.Errorf("the store lists %s/%s, and yet did not find it", cell, name)
	}
	return nil, fmt.Errorf("%w: %s/%s is missing", ErrPartial, cell, name)
}

func (v Vault) get(ctx context.Context, cell, name string) (plain []byte, err error) {
	sealed, err := v.fetch(ctx, cell, name)
	if err != nil {
		return nil, err
	}
	name = cell + "/" + name
	opened, err := age.Decrypt(bytes.NewReader(sealed), v.Key)
	if _, wrong := errors.AsType[*age.NoIdentityMatchError](err); wrong {
		return nil, fmt.Errorf("%w, or the start of %s is damaged", ErrWrongKey, name)
	}
	if err == nil {
		plain, err = io.ReadAll(opened)
	}
	if err == nil {
		plain, err = decompressor().DecodeAll(plain, nil)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %s is not as it was written", ErrDamaged, name)
	}
	return plain, nil
}

// suffixOf ends the name of a piece with that sum. It tells nothing to one who lacks the key.
func (v Vault) suffixOf(sum []byte) string {
	mac := hmac.New(sha256.New, []byte(v.Key.String()))
	mac.Write(sum)
	return "." + hex.EncodeToString(mac.Sum(nil)[:16]) + ".piece"
}
