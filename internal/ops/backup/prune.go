package backup

import (
	"context"
	"strings"

	"golang.org/x/sync/errgroup"
)

// Any number of backups may run at once, or die at any point, and the newest manifest is always whole:
//
//   - A backup writes its first object before it looks at what it can go on from.
//   - It goes on only from the newest manifest, and from pieces that were written under later names.
//   - It prunes only after its own manifest is written, only under earlier names, and only if it then sees no later name.
//
// So a later backup that it has not seen will see its manifest, and use nothing that it deletes. An earlier
// one that is still running may lose its pieces, but can no longer become the newest, and goes again.

// prune deletes what neither the new manifest needs, nor those others.
func (v Vault) prune(ctx context.Context, own *Manifest, others []*Manifest) error {
	objects, err := v.Bucket.List(ctx, own.Cell)
	if err != nil || listing(objects).last("") != own.Name {
		return err
	}
	for _, m := range append(others, own) {
		delete(objects, m.Name+manifestSuffix)
		for _, object := range m.Objects {
			delete(objects, object.Name)
		}
	}
	for _, manifests := range []bool{true, false} {
		deleting, ctx := errgroup.WithContext(ctx)
		deleting.SetLimit(atOnce)
		for name := range objects {
			if writerOf(name) != "" && strings.HasSuffix(name, manifestSuffix) == manifests {
				deleting.Go(func() error { return v.Bucket.Delete(ctx, own.Cell+"/"+name) })
			}
		}
		if err := deleting.Wait(); err != nil {
			return err
		}
	}
	return nil
}
