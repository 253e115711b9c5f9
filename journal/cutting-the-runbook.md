# Cutting the runbook

## The problem

Each fixed bug had left a sentence, so a rule and its rarest exception weighed the same. An operator who was paged had to read 4,200 words to recover a cell.

| By `wc -w` | Before | After |
| --- | --: | --: |
| `docs/operating/` | 25,800 in 18 pages | 10,600 in 10 |
| Guarantees | 7,100 | 3,000 |
| Security | 1,900 | 1,000 |
| Changelog | 15,100 | 2,000 |

The old pages are in commit f6cdbc0d. The old changelog is [changes in full](changes-in-full.md).

## The rule

A sentence stayed if it changes what an operator does, or states a limit. These went:

- **Mechanism that needs no act:** how a leader is chosen, how probes take turns, how backups overtake each other, how a void is questioned over HTTP. The journal has a page on each.
- **What a message or `--help` says already:** the refusals of `move`, `restore` and `systems`, and the six signs by which `reconcile` suspects a log. The signs of `unfence` stayed as a table, because `--despite` takes their names, and some of them give up calls.
- **Duplicates:** the table of alerts repeated `deploy/alerts.yml`, and the guarantees repeated the guides. A limit of one door or of the library is now only in that guide.
- **Fixes in the changelog.** It keeps upgrade steps, new refusals and changed answers. "Waits for `upgrade`" went too, since the conversion to format 13 applies every rule at once.

Warnings were repeated on purpose where a step can double a dose, even if `--help` has them.

## Choices

- **Ten pages, not eight.** Restoring a backup is a routine to rehearse, and a fenced cell is an emergency with branches. One page for both would have 2,600 words.
- **Sections moved first, in a commit with no rewriting,** so that links from alerts, messages and other pages were mended once. The headings that alerts and messages name did not change.
- **The first draft was too short,** at 9,400 words. A second reading against the old pages put back two whole hosts files, the signs of `unfence`, and a dozen remedies. Writing afresh and then comparing was quicker than shortening each sentence, which is what had made the riddles.

## What was checked

A script compared each command and flag with `--help`, and looked for each quoted message and setting in the sources. The procedures were not run again.

One old limit was dropped as outdated: that answers in the seconds before a `diverged` halt may be wrong. Since format 13 no answer goes out until three replicas have decided it alike, as the same page already said.

Two old statements disagree, and both were kept: a region should have about four cells, and the example for 130,000 orders a second has five.
