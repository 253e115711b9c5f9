package bucket

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"os"
	"path"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

// requestPatience keeps a store that has stopped answering from holding its caller for ever.
const requestPatience = 2 * time.Minute

type s3 struct {
	client         *minio.Core
	bucket, prefix string
}

// openS3 goes only by the URL and by the usual variables. It asks no metadata service for credentials.
func openS3(u *url.URL) (Bucket, error) {
	query := u.Query()
	for name := range query {
		if name != "endpoint" && name != "region" {
			return nil, fmt.Errorf("an s3:// URL takes endpoint and region, and not %q", name)
		}
	}
	id, secret := os.Getenv("AWS_ACCESS_KEY_ID"), os.Getenv("AWS_SECRET_ACCESS_KEY")
	named := cmp.Or(query.Get("endpoint"), os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"))
	if (id == "") != (secret == "") || id+named == "" {
		return nil, errors.New("s3:// needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, and AWS_ENDPOINT_URL for a store that is not Amazon's")
	}
	endpoint, err := url.Parse(cmp.Or(named, "https://s3.amazonaws.com"))
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || strings.Trim(endpoint.Path, "/") != "" {
		return nil, errors.New("the store's endpoint must be https://HOST[:PORT] or http://HOST[:PORT]")
	}
	client, err := minio.NewCore(endpoint.Host, &minio.Options{
		Creds: credentials.NewStaticV4(id, secret, os.Getenv("AWS_SESSION_TOKEN")), Secure: endpoint.Scheme == "https",
		Region: cmp.Or(query.Get("region"), os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION")), MaxRetries: 5,
	})
	return s3{client, u.Host, strings.Trim(u.Path, "/")}, err
}

func (s s3) key(name string) string { return path.Join(s.prefix, name) }

func (s s3) ask(ctx context.Context, name string, request func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, requestPatience)
	defer cancel()
	err := request(ctx)
	if err == nil {
		return nil
	}
	switch minio.ToErrorResponse(err).Code {
	case minio.NoSuchKey:
		err = fs.ErrNotExist
	case minio.InvalidObjectState:
		err = fmt.Errorf("%w, and must be asked to restore the objects under this prefix", ErrArchived)
	}
	return fmt.Errorf("s3://%s/%s: %w", s.bucket, s.key(name), err)
}

func (s s3) Put(ctx context.Context, name string, contents []byte) error {
	return s.ask(ctx, name, func(ctx context.Context) error {
		// Left to hash the body itself, the library frames it as aws-chunked over http://, and some stores keep that framing.
		options := minio.PutObjectOptions{DisableContentSha256: true}
		checked, signed := md5.Sum(contents), sha256.Sum256(contents)
		_, err := s.client.PutObject(ctx, s.bucket, s.key(name), bytes.NewReader(contents), int64(len(contents)),
			base64.StdEncoding.EncodeToString(checked[:]), hex.EncodeToString(signed[:]), options)
		return err
	})
}

func (s s3) Get(ctx context.Context, name string) (contents []byte, err error) {
	err = s.ask(ctx, name, func(ctx context.Context) error {
		body, _, _, err := s.client.GetObject(ctx, s.bucket, s.key(name), minio.GetObjectOptions{})
		if err != nil {
			return err
		}
		defer body.Close()
		contents, err = io.ReadAll(body)
		return err
	})
	return contents, err
}

func (s s3) Delete(ctx context.Context, name string) error {
	return unlessAbsent(s.ask(ctx, name, func(ctx context.Context) error {
		return s.client.RemoveObject(ctx, s.bucket, s.key(name), minio.RemoveObjectOptions{})
	}))
}

func (s s3) List(ctx context.Context, folder string) (map[string]int64, error) {
	sizes := map[string]int64{}
	return sizes, s.ask(ctx, folder, func(ctx context.Context) error {
		for object := range s.client.ListObjectsIter(ctx, s.bucket, minio.ListObjectsOptions{Prefix: strings.TrimPrefix(s.key(folder)+"/", "/")}) {
			if object.Err != nil {
				return object.Err
			}
			if object.StorageClass == "GLACIER" || object.StorageClass == "DEEP_ARCHIVE" {
				object.Size = Archived
			}
			sizes[path.Base(object.Key)] = object.Size
		}
		return ctx.Err() // A list that is cancelled just ends.
	})
}
