# A test of chains, a company's certificate and Kubernetes

An independent model, which wrote none of the three, used them on real processes as they were first merged (c0eff3e0, 11ca57ed and 33d38470), on a very busy machine.
No action was doubled, and none was lost without a doubt or an incident to show it. [Known issues](../docs/known-issues.md) has what is still open.

## Findings

| Id | What happened |
| --- | --- |
| N2910 | A restored caller could hardly be unfenced, since a callee has no action log. It took an empty log, and one `--despite` for each call in the backup. |
| N2911 | A renewal with only the leaf, or with no `subjectAltName`, replaced a good pair. The log showed no error, and the client's handshakes failed. |
| N2912 | `--kubernetes kube-system` was accepted, and applying it labelled that namespace `privileged`. |
| N2913 | An outside system on loopback was accepted for pods, which can't reach it. The other systems then got stand-ins unasked. |
| N2914 | With `--cabinets 3` and several cells, `placement.json` has 205 KB. A plain `kubectl apply` then refused the Secrets, for the size of its own annotation. |

## Chains

`examples/checkout` called `examples/payments`. Each run compared the clients' answers with the card system's own log.

| Run | Result |
| --- | --- |
| The named replica is dead at first, and again across a restart of the shim. The callee's leader is killed. One id has 64 characters. | 201 shipped and 201 charged, with no doubt. |
| The tenant moves twice between the callee's cells, with the shim killed each time. The token is revoked while cards are being charged, and then replaced. | 469 shipped and 469 charged. 31 failed at their deadline, uncharged. No doubt. |
| Two callers send the same ids to one callee. | 60 shipped and 60 charged. |
| The shim dies after 10 charges, and returns once the callee's records have expired. | All 10 stay in doubt as `address_changed`. None is made again. |
| The callee is restored, and has forgotten 20 charges, of which 10 were unanswered. | Those 10 stay in doubt, and none is made again. Only the shim's log gives the cause. |
| The caller is restored, and has forgotten 10 purchases. | N2910. Afterwards a forgotten id was refused, and a new purchase was shipped. |
| A rejection, a tenant that the token lacks, and a wrong token or authority. | The purchase is rejected or fails, or the command names the cause. |

The shim's log was searched for the callee's admin token in three runs, and did not have it.
A person who must resolve a doubt is not told the id of its task at the callee, which is a hash.

## A company's certificate

OpenSSL made a root, two intermediates and 25 pairs, which were swapped in through a Secret's links.

- **Served:** RSA, P-256, Ed25519, PKCS #1, CRLF with a byte order mark, UTF-16, a reversed chain, blocks with no line break between them, and one file from PKCS #12.
- **Refused with a cause, while the last pair stayed:** two kinds of passphrase, swapped files, a wrong key, half a file, an empty one, DER, PKCS #7, indented text, a missing issuer, a client's certificate, a negative serial number and an RSA-PSS key.
- **Served, though the client refused them:** RSA of 1,024 bits, and the two of N2911.
- **P-521** was neither served nor refused within the second that a swap was allowed. A replica that started with it served it.

HTTPS and MLLP of ten replicas, and HTTPS of two spares, showed the certificate. `curl` followed redirects between cells with only the company's root.
Ten of the operator's commands still worked, and so did a replacement of the internal authority.

`try` reached a callee with `[doors.tls]` when `ca` was the company's root, and not when it was the callee's `keys/ca.pem`. So change a caller's `ca` first.
It could not verify an intermediate that OpenSSL had signed with RSA-PSS, though `curl` could.

## Kubernetes

Ten deployments were applied to a real API server, with no pod running. The namespaces `123`, `null`, `on`, `1e3` and one of 63 letters all applied, as did numeric zones.
A callee's token went only to its shims' Secrets. A second `found` was refused. After `grow`, the new cell applied and got its Job.

## Not tested

A callee's 429, a reply near 64 KiB, a caller with two cells, pods with `[doors.tls]`, orders through a renewal, and any running pod.
