# An application is its rules and a main

A second application used to need a fork. The commands were in `package main`, and the configuration named the pharmacy's
four systems, its HL7 sites and its stock. These are the choices that were made in taking them apart.

## Main is in a package of its own

The first plan was `once.Main`. But the command line imports every other package, and the in-package tests of `replica`,
`layout` and others import the pharmacy, which imports `once`. Go refuses that cycle. So it is `oncecli.Main`, and an
application's rules can be imported without the servers.

## One file, with keys that depend on the application

The pharmacy's `unidose.toml` had to stay as it was: `[orders]`, an issuer's `hospitals`, a replica's `mllp` and a
stand-in's `stock`. A mistyped key still had to be refused.

| Option | Why it was or was not taken |
| --- | --- |
| Decode to a tree, rename the keys, and decode again | An error no longer has its line. |
| Build the whole file's struct by reflection | Errors would print anonymous struct types. |
| Decode strictly into several structs, and filter the keys that each misses | Tried, and wrong. The decoder reports `orders = {windo = "1h"}` as the key `windo`, with no table, so no struct owned it and it would have passed in silence. |
| Decode into several structs, and walk the tree against their types | Taken. It is `internal/setup/config/unknown.go`. |

The rules can't read the application's sections. Each replica has its own copy of the file, so rules that did could disagree.

## Roles

Inside a process a role is one of four constants. In a token, a file or a JWT it has the application's word, so
`tokens.toml` and an identity provider's claims are as they were. The words are translated once, when a token is indexed,
and not for each request.

## Stand-ins

The server, with its latency, `ordered`, `settle` and action log, is the library's. An application gives only a function
from a request to a reply. It is rebuilt after a restart by performing its log again, which is why it must be
deterministic. A model is not told which call sent a request, because a real system is not told either.

The pharmacy's models are in `internal/lab/systems`, on a package that imports nothing of ours. They can't repeat a mistake
of the rules, and a test holds that.

## Ports

A cell has a block of 100 ports, and each system needs up to three: a stand-in, a shim's monitor and a standby's.

| Systems | What `init` does |
| --- | --- |
| 1 to 10 | The ports are where they always were. |
| 11 to 20 | The monitors start lower in the block. |
| 21 to 60 | The shims get no monitor address. One can be written into the file. |
| More | It refuses. |

## The lab's binary

`sim`, `chaos` and `bench` are in `unidose-lab`. Inside the source tree it builds `unidose` afresh for each run, rather than
using one that lies nearby, because a stale binary would be measured without anybody noticing.
