package room

import (
	"errors"
	"syscall"
	"testing"
)

const mib, gib = 1 << 20, 1 << 30

func TestADiskIsLowWellBeforeItIsFull(t *testing.T) {
	for _, c := range []struct {
		disk      Disk
		use       Use
		was, want string
	}{
		{Disk{48 * mib, 19 * mib}, Use{}, Ample, Ample},
		{Disk{48 * mib, 17 * mib}, Use{}, Ample, Low},
		{Disk{48 * mib, 11 * mib}, Use{}, Low, Full},
		{Disk{48 * mib, 14 * mib}, Use{}, Full, Full},
		{Disk{48 * mib, 16 * mib}, Use{}, Full, Low},
		{Disk{1000 * gib, 150 * gib}, Use{Stored: 850 * gib}, Ample, Low},
		{Disk{1000 * gib, 5 * gib}, Use{Stored: gib}, Ample, Ample}, // Others have filled it.
		{Disk{1000 * gib, 5 * gib}, Use{Stored: 9 * gib, Rewritten: 5 * gib}, Ample, Full},
		{Disk{}, Use{}, Ample, Ample},
	} {
		if got := c.disk.Judge(c.use, Reading{State: c.was}); got.State != c.want {
			t.Errorf("%+v is %+v", c, got)
		}
	}
}

func TestAWriteThatFindsNoRoomGetsAsMuchOfTheReserveAsItNeeds(t *testing.T) {
	var reserve Reserve
	defer reserve.Close()
	if err := reserve.Fill(t.TempDir(), 8*mib); errors.Is(err, errors.ErrUnsupported) {
		t.Skip(err)
	} else if err != nil {
		t.Fatal(err)
	}
	held := func() int64 {
		info, err := reserve.file.Stat()
		if err != nil {
			t.Fatal(err)
		}
		return info.Sys().(*syscall.Stat_t).Blocks * 512
	}
	needing := func(bytes int64) func() error {
		return func() error {
			if 8*mib-held() < bytes {
				return syscall.ENOSPC
			}
			return nil
		}
	}
	if err := reserve.Spend(needing(5 * mib / 2)); err != nil || reserve.Bytes() != 5*mib {
		t.Fatalf("it has %d bytes left: %v", reserve.Bytes(), err)
	}
	if err := reserve.Spend(func() error { return syscall.EIO }); err != syscall.EIO || reserve.Bytes() != 5*mib {
		t.Fatalf("after another error it has %d bytes left: %v", reserve.Bytes(), err)
	}
	if err := reserve.Spend(needing(9 * mib)); err != syscall.ENOSPC || held() != 0 {
		t.Fatalf("it holds %d bytes: %v", held(), err)
	}
}
