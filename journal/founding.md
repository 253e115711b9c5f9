# Founding a cell once

## The problem

A cell that had lost all five disks and every shim's started as a new one, and released each resent dose again ([N270](bugs/N270-blank-cell-is-founded-again.md)).
A rebuild of every machine from its bundle does just that, with no person's decision anywhere. Nothing on blank disks can tell a loss from a first start. So the first start
must be the one that shows something, and what it shows must be gone afterwards.

The same command has to start a replica every time, so a flag such as etcd's `--initial-cluster-state new` will not do: it stays in the unit file.

## Where the right is kept

| option | why not, or why |
| --- | --- |
| A key in `unidose.toml`, or a file in the bundle | It comes back with every redeployment. |
| A note that the cell *has* been founded, outside the data folders | It is lost with the machine, and its absence then means "new". The safe default is the other way round. |
| Always a command, like CockroachDB's `init` | `init` and `up` would no longer start a cell. And a command that works on any blank cell is what a script repeats after a loss. |
| One file in the deployment's folder, for all five | With the data on another volume, that folder is configuration, which people keep in version control. |
| **A charter for each replica, in its data folder** | It is lost with the disk, which is what is wanted. For other hosts the same files stay in `DIR/data`, and `found` spends them. |

The first version left a replica whose `data` had been edited after `init` with no charter. Our own benchmark and the comment in the systemd unit both make that edit.
So a replica also takes its charter from `DIR/data`, and spends it there first. If it can't write there, the cell waits for `found`.

### Beside the disks, and not on them

The independent checker's `full-disks` then broke. It mounts a small disk on each data folder after `init`, as an operator would, and that hid all five charters: a cell that had never run began fenced.
Its first mend was to copy the folder onto the new disk, which changed the test to fit the product. That was undone.

Every charter now waits in `DIR/data/.charters`, for one machine as for many, and a replica moves its own to its disk as it first starts. That is one way where there were two, and it needs no test of whether
two folders are the same ([N370](bugs/N370-copied-data-folder-leaves-a-charter.md)). A copy of a data folder from before the first start no longer holds a charter either. The charter is granted before the waiting one is removed, so that no
crash can lose it. That is safe because the disk is not opened until the waiting one is gone.

## When it is spent

Our first idea was to spend a charter when its replica syncs the founding entry. That can fence a new cell: with two folders emptied beforehand, one replica syncs the entry,
the power fails, and the next leader finds only two charters.

But a charter does no harm while the disk that has it also has the log. It is only dangerous once it has outlived the log. So at the first write it moves from its file into the log's head,
and it is dropped from there when the founding has been *applied*, and so is committed. A replica whose log is deleted or set aside has none.

## How many it takes

One is too few. A replica can answer its peers' probes, die before it hears of the founding, and keep its charter for months. Five are too many, since two disks may be lost at any time.
Three works as any quorum does: a cell that has served has its first entry on three disks, so one of any three chartered disks has it.

The leader counts charters in the heartbeats that it has heard lately. It founds the cell on three with, and begins it fenced on three without. Otherwise it waits.
To take "fewer than three with" for "fenced" would fence a new cell whose third charter was restarting. To remember earlier heartbeats would let a leader that had been cut off
count charters that are long spent.

The entry's field says "unchartered", so the entries and checkpoints of earlier builds are those of a founded cell, with no migration.

## `found`

It is an act that lifts the fence of blank disks with no replay. The cell declines it if a witness has testified or a replay has begun. The command first makes a read as an admin,
so that a cell which is down or a wrong token costs nothing. It then spends the charters, and only then acts. In the other order a crash would leave the right for a second use. `unfence` spends them too.

## What is left

- Three disks that are copies from between the first start and the founding, with the markers and every witness lost too, found the cell again. They are old disks, of which the cell can't tell.
  With the markers left it can, since only a replica of a founded cell writes one.
- A copy of the whole deployment's folder from before the founding has the charters, if it has `data`. A copy that is put back in its place [now needs `found`](bugs/N270-blank-cell-is-founded-again.md#the-copy-from-before-the-founding), but a snapshot of the volume does not.
- Old disks with no witness are still fenced by way of a blank cell that the shims have seen. That blank cell is now fenced itself, so no sender can get in meanwhile.
