package cli

import (
	"os"
	"runtime/pprof"

	"github.com/spf13/cobra"
)

// offerProfiling gives every command a --cpuprofile flag.
//
// A profile shows where the processor's time goes. Neither that gain nor its cost was measured, and no
// journal entry covers the flag or says why it is off. Turn it on to find out why a node is busy.
func offerProfiling(root *cobra.Command) {
	path := root.PersistentFlags().String("cpuprofile", "", "write a CPU profile to `FILE`, complete once the command ends")
	check := root.PersistentPreRunE
	root.PersistentPreRunE = func(cmd *cobra.Command, args []string) error {
		if check != nil {
			if err := check(cmd, args); err != nil {
				return err
			}
		}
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
