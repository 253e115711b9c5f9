package cli

import (
	"os"
	"runtime/pprof"

	"github.com/spf13/cobra"
)

// offerProfiling gives every command a --cpuprofile flag.
func offerProfiling(root *cobra.Command) {
	path := root.PersistentFlags().String("cpuprofile", "", "write a CPU profile to `FILE`, complete once the command ends")
	root.PersistentPreRunE = func(*cobra.Command, []string) error {
		if *path == "" {
			return nil
		}
		file, err := os.Create(*path)
		if err != nil {
			return err
		}
		cobra.OnFinalize(func() {
			pprof.StopCPUProfile()
			file.Close()
		})
		return pprof.StartCPUProfile(file)
	}
}
