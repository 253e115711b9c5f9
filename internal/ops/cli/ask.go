package cli

import (
	"bufio"
	"context"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"
)

// awaitWord takes nothing but the word, so that neither a stray Enter nor an empty input attests to anything.
func awaitWord(ctx context.Context, cmd *cobra.Command, answers *bufio.Scanner, step, word string) bool {
	cmd.PrintErrf("%s\n   Then type %q: ", step, word)
	typed := make(chan bool, 1)
	go func() {
		for answers.Scan() {
			if strings.EqualFold(strings.Trim(answers.Text(), ` ."`), word) {
				typed <- true
				return
			}
			cmd.PrintErrf("   Type %q, or press Ctrl-C: ", word)
		}
		close(typed)
	}()
	select {
	case <-ctx.Done():
		return false
	case attested := <-typed:
		return attested
	}
}

// isAtTerminal reports whether a person can see a question, and answer it.
func isAtTerminal(cmd *cobra.Command) bool {
	return isTerminal(cmd.InOrStdin()) && isTerminal(cmd.ErrOrStderr())
}

func isTerminal(stream any) bool {
	file, isFile := stream.(*os.File)
	if !isFile {
		return false
	}
	_, err := unix.IoctlGetWinsize(int(file.Fd()), unix.TIOCGWINSZ)
	return err == nil
}
