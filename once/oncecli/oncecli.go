// Package oncecli makes a program of an application. This is a whole main function:
//
//	func main() { oncecli.Main(app) }
//
// The program is at once the application's nodes and its operator's tool. Its command init
// writes a deployment, up runs it, submit sends it a request, and --help lists the rest.
//
// This is not part of package once, so that an application's rules can be imported without
// the servers, the storage and the command line.
package oncecli

import (
	"github.com/spf13/cobra"

	"larchfield.example/unidose/internal/ops/cli"
	"larchfield.example/unidose/internal/ops/follow"
	"larchfield.example/unidose/once"
)

// Program is a command line that is being put together. An [Option] may set:
//
//   - Summary, the first line of the help.
//   - Release, which --version prints in place of the module's version.
//   - Own, a []*cobra.Command of the application's own commands. The GroupID of each says
//     where the help lists it.
//   - Help, a map from the name of one of the library's commands to a [Help] that replaces its own.
//
// An own command that talks to a deployment takes its folder as the first argument, and is
// given its work with the method Connect:
//
//	p.Connect(cmd, func(ctx context.Context, replicas *onceclient.Client) error { ... })
//
// The method Submit then sends a [Submission], and prints its record. The method RequireIfReal
// demands flags whose defaults suit only stand-ins. In place of Connect, the method Follow has a command
// deliver a tenant's events until it is stopped: see [Following]. The method Settings reads the application's own
// sections of the file, for a command that needs no node.
type Program = cli.Program

// Option adds to a program. To add flags to resolve, see [once.Recovery].
type Option func(*Program)

// Help has a command's Long text and its Example. A part that is empty stays as it was.
type Help = cli.Help

// Submission is the Tenant, ID and Request of a task. Its Repeat has the flags with which the
// command would send it again.
type Submission = cli.Submission

// Following has a Tenant whose events are each given to Deliver, at least once, and the Folder that keeps how far
// that has come. An event that Deliver fails is given to it again. So a receiver's outage holds up the later ones.
type Following = cli.Following

// ErrRefused, wrapped in Deliver's error, says that the fault may be that one event's. It is soon set aside, and given again later.
var ErrRefused = follow.ErrRefused

// The groups in which the help lists commands.
const (
	GroupSetUp   = cli.GroupSetUp
	GroupRun     = cli.GroupRun
	GroupUse     = cli.GroupUse
	GroupRecover = cli.GroupRecover
	GroupSecure  = cli.GroupSecure
	GroupTest    = cli.GroupTest
)

// Main runs the command that the process was started with. If that fails, Main prints why
// and exits with the status 1.
func Main[R any](app *once.App[R], options ...Option) { cli.Main(Root(app, options...)) }

// Root returns the command line without running it, as a test may want.
func Root[R any](app *once.App[R], options ...Option) *cobra.Command {
	p := &Program{App: app.Definition(), Summary: "Run and operate " + app.Name + ", whose calls to outside systems are never made twice"}
	for _, option := range options {
		option(p)
	}
	return p.Root()
}
