package garbage
import ("os";"runtime/debug";"golang.org/x/sys/unix")
func init() { if os.Getenv("HP") == "1" { func() { _ = unix.Madvise(make([]byte, 3<<30), unix.MADV_HUGEPAGE) }(); debug.FreeOSMemory() } }
