package sleep

import (
	"runtime"
	"runtime/metrics"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAWaitForACountOutlastsACollection(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	fd, err := unix.Eventfd(0, unix.EFD_CLOEXEC)
	if err != nil {
		t.Fatal(err)
	}
	ended := make(chan syscall.Errno)
	go func() { ended <- UntilCounted(uintptr(fd)) }()
	for inKernel := []metrics.Sample{{Name: "/sched/goroutines/not-in-go:goroutines"}}; ; runtime.Gosched() {
		if metrics.Read(inKernel); inKernel[0].Value.Uint64() > 0 {
			break
		}
	}
	runtime.GC()
	select {
	case errno := <-ended:
		t.Fatal("it ended with no count:", errno)
	default:
	}
	if _, err := unix.Write(fd, []byte{1, 1, 1, 1, 1, 1, 1, 1}); err != nil {
		t.Fatal(err)
	}
	if errno := <-ended; errno != 0 {
		t.Error(errno)
	}
	if unix.Close(fd); UntilCounted(uintptr(fd)) != syscall.EBADF {
		t.Error("a closed descriptor gave no error")
	}
}
