# B124. The packaged user could not receive its keys

**Found** by an independent test of what the code assumes of the outside. The timer copies renewed keys by rsync over SSH as `unidose`. The package gave that user `nologin` and no home, and no page said how to let it in.

| Option | Verdict |
| --- | --- |
| Log in as root, as a person does at the first install | A daily job would hold root on every host. |
| A second user for the copying | The keys are readable only by their owner, so it would need root too. |
| **A shell, no password, and a home that root owns** | Chosen. Nobody gets in until root adds a key, and a node can't add one. |

**Tested** by running the package's script in an empty root, and a command through the shell that it gave. No `sshd` was run.
`systemd-sysusers` never changes a user that exists, so the changelog has the step for those.
