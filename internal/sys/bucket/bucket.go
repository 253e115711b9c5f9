// Package bucket keeps whole objects by name, in a folder or in an S3-compatible store.
package bucket

import (
	"context"
	"errors"
	"net/url"
	"path/filepath"
)

// A Bucket is safe for concurrent use. A name is FOLDER/FILE. Whatever a method has done, the next List shows.
type Bucket interface {
	// Put stores all of an object, durably, or none of it.
	Put(ctx context.Context, name string, contents []byte) error
	// Get fails with fs.ErrNotExist if there is no such object.
	Get(ctx context.Context, name string) ([]byte, error)
	// Delete succeeds if there is none.
	Delete(ctx context.Context, name string) error
	// List returns the size of each thing directly in a folder, by its name there. With "" those are the folders.
	List(ctx context.Context, folder string) (map[string]int64, error)
}

// Archived stands in a List for the size of an object that the store has put where no Get reaches it.
const Archived = -1

// ErrArchived is from a Get of such an object. Not every store's list shows them.
var ErrArchived = errors.New("the store has archived it")

var errURL = errors.New("the place must be file:///ABSOLUTE/PATH or s3://BUCKET[/PREFIX]")

// Open reaches nothing yet.
func Open(place string) (Bucket, error) {
	u, err := url.Parse(place)
	switch {
	case err != nil, u.User != nil, u.Fragment != "":
		return nil, errURL
	case u.Scheme == "s3" && u.Host != "":
		return openS3(u)
	case u.Scheme == "file" && u.Host+u.RawQuery == "" && filepath.IsAbs(u.Path):
		return Folder(u.Path), nil
	}
	return nil, errURL
}
