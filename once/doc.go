// Package once runs an application's rules on five replicas, so that their calls to
// outside systems look as if one correct machine had made them: each call at most once,
// and never on a guess.
//
// An application is an [App]. Each request that it admits becomes a task, and the rules
// for a task are one ordinary function, which makes calls ([Call]) and uses stored state
// ([State] and [History]). Many tasks run at once, but the results are those of running
// them one at a time.
//
// # The rules are run more than once
//
// A half-run function can't be saved to a disk. So a step that has to wait returns
// [ErrNotYet], the rules return, and they are run again from the top once there is news.
// A step that was finished before is not done again: it gives the same result. The rules
// must therefore depend only on their request and on what their steps return. They must
// not read the clock, range over a map, draw random numbers, use a global variable or do
// any I/O. Package oncetest catches rules that do.
//
// # Mistakes in the rules
//
// Once a step has returned ErrNotYet, no later step has any effect, and whatever the
// rules return is ignored. So forgetting to check an error does no harm.
//
// A panic, an error other than [Reject], or a misused step is a fault. It affects only
// its own task, and nothing more goes out for it. The task fails with the reason "fault"
// if it has changed nothing outside. Otherwise it waits, as an incident, for a person.
//
// # Doors
//
// Clients submit and read tasks at the JSON door, which every application has. Its paths
// and fields are in the application's [Words]. [App.Readable] lets clients read the state
// there too. For a route or a protocol of your own, see [App.Doors] and [Server].
package once
