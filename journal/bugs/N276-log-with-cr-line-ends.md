# N276. `reconcile` read nothing of a log with CR line ends, and exited 0

**Showed.** On real processes. A log had a release that no record explained. With LF it raised an incident, and with CR none.

**Cause.** The file was one line with no end, and any such line that did not parse was taken for torn, and passed over. So was an array on one line. Four readers of JSON lines each had their own idea of a line,
and none of a byte order mark.

**Fix.** Package `textfile` is the one reader: for action logs in `reconcile`, `unfence` and `audit`, histories, traces, the list of doubts, `submit`'s input, token files, lists of hosts, certificates of tokens and of outside systems, key sets and the configuration.
A line ends in LF, CRLF or CR, and may begin with a mark, as it does where files were joined. A last line is torn only if it is the beginning of a JSON object.

**Weighed.** A whole file may be UTF-16, which is what PowerShell's `>` writes. A file of lines may not: `unfence` and `audit` go back to a line by its offset, so they would need a decoded copy of a log of many gigabytes,
with patients' data, in a temporary folder. It is refused with a message that names the cause.

**Test.** Those of `textfile`, and `TestReconcileSaysHowMuchOfALogItReadHoweverThatWasSaved`. Of 22 resaved forms of a log and 13 of a list of doubts, none was misread. Those that are not JSON, such as one with a comment, are refused.

**A second model's review.** On real processes, some twenty forms of a file went to each of `reconcile --void-absent`, `unfence` and `load`: UTF-16 with and without its mark, gzip, indented JSON, arrays, objects with no line end between them,
trailing zeros, another system's log, an empty file, and a mix of marks, CR and blank lines. The last was read whole, and no dose left twice. Each of the others was refused with its cause, except that `load` says "no orders" of an empty trace.
Seven forms went to `submit`, which read the two that were JSON and refused the rest.
