package bucket_test

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"larchfield.example/unidose/internal/lab/clustertest"
	"larchfield.example/unidose/internal/sys/bucket"
)

func TestAFolder(t *testing.T) { check(t, "file://"+t.TempDir()+"/not%20yet/there") }

func TestARealS3Server(t *testing.T) {
	place := clustertest.StartS3(t)
	check(t, place+"/a/prefix/")
	for place, secret := range map[string]string{place: "wrong", place + "-absent": clustertest.S3Secret} {
		t.Setenv("AWS_SECRET_ACCESS_KEY", secret)
		b, _ := bucket.Open(place)
		if _, err := b.Get(t.Context(), "a/1"); err == nil || errors.Is(err, fs.ErrNotExist) {
			t.Errorf("%s with the secret %q gave %v", place, secret, err)
		}
	}
}

func check(t *testing.T, place string) {
	b, err := bucket.Open(place)
	if err != nil {
		t.Fatal(err)
	}
	ctx, large, count := t.Context(), bytes.Repeat([]byte("x"), 9<<20), 3
	if strings.HasPrefix(place, "s3") {
		count = 1100 // That is two pages.
	}
	if sizes, err := b.List(ctx, "a"); len(sizes) != 0 || err != nil {
		t.Errorf("at first it lists %v (%v)", sizes, err)
	}
	var putting errgroup.Group
	putting.SetLimit(8)
	for i := range count {
		putting.Go(func() error { return b.Put(ctx, fmt.Sprint("a/", i), []byte("four")) })
	}
	if err := errors.Join(putting.Wait(), b.Put(ctx, "aa/large", large), b.Delete(ctx, "a/0"), b.Delete(ctx, "a/0")); err != nil {
		t.Fatal(err)
	}
	if sizes, err := b.List(ctx, "a"); len(sizes) != count-1 || sizes["1"] != 4 {
		t.Errorf("it lists %d (%v)", len(sizes), err)
	}
	if folders, err := b.List(ctx, ""); len(folders) != 2 {
		t.Errorf("its folders are %v (%v)", folders, err)
	}
	if got, err := b.Get(ctx, "aa/large"); !bytes.Equal(got, large) {
		t.Errorf("it gave %d bytes (%v)", len(got), err)
	}
	if _, err := b.Get(ctx, "a/0"); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("what was deleted gave %v", err)
	}
}

func TestAPlaceThatMightMeanSomethingElseIsRefused(t *testing.T) {
	for _, name := range []string{"AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3"} {
		t.Setenv(name, "")
	}
	for _, place := range []string{"", "/backups", "file://backups/a", "file:backups", "file:///a#b", "ftp://a/b", "s3:///a", "s3://id:secret@a", "s3://a?regoin=x", "s3://a?endpoint=x", "s3://no-credentials"} {
		if _, err := bucket.Open(place); err == nil || strings.Contains(err.Error(), "id:secret") {
			t.Errorf("%q gave %v", place, err)
		}
	}
}

func TestAFileBesideTheFoldersIsNotListedAsOne(t *testing.T) {
	place := bucket.Folder(t.TempDir())
	if err := errors.Join(place.Put(t.Context(), "readme", nil), place.Put(t.Context(), "a/1", nil)); err != nil {
		t.Fatal(err)
	}
	if folders, err := place.List(t.Context(), ""); len(folders) != 1 {
		t.Errorf("its folders are %v (%v)", folders, err)
	}
}

func TestAnArchivedObjectIsListedAndRefusedAsSuch(t *testing.T) {
	store := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !r.URL.Query().Has("list-type") {
			http.Error(w, "<Error><Code>InvalidObjectState</Code></Error>", http.StatusForbidden)
			return
		}
		fmt.Fprint(w, "<ListBucketResult>")
		for _, class := range []string{"STANDARD", "GLACIER_IR", "GLACIER", "DEEP_ARCHIVE"} {
			fmt.Fprintf(w, "<Contents><Key>a/%s</Key><Size>4</Size><StorageClass>%[1]s</StorageClass></Contents>", class)
		}
		fmt.Fprint(w, "</ListBucketResult>")
	}))
	defer store.Close()
	t.Setenv("AWS_ACCESS_KEY_ID", "id")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	b, err := bucket.Open("s3://backups?region=r&endpoint=" + store.URL)
	if err != nil {
		t.Fatal(err)
	}
	want := map[string]int64{"STANDARD": 4, "GLACIER_IR": 4, "GLACIER": bucket.Archived, "DEEP_ARCHIVE": bucket.Archived}
	if sizes, err := b.List(t.Context(), "a"); !maps.Equal(sizes, want) {
		t.Errorf("it lists %v (%v)", sizes, err)
	}
	if _, err := b.Get(t.Context(), "a/GLACIER"); !errors.Is(err, bucket.ErrArchived) {
		t.Errorf("it gave %v", err)
	}
}
