# A company's certificate at the doors

## The problem

Every client had to be given `keys/ca.pem`, a private root, and a company's platform review does not accept that. The only way round was to hand
over the private key of an issuing authority. Even then no chain was sent, and with an RSA key no node could start again (B125).

A door has two kinds of caller, which want different things of its certificate:

- A client wants a name that its company vouches for.
- The deployment's own commands, and a replica that calls another's door, want to know *which node* answers and whether its key has been revoked. Only the node's own certificate says that.

## Who is shown which

| Option | Why not |
| --- | --- |
| The company issues the nodes' certificates too | Revocations, the placement and seals are signed by the authority's key, which a company will not hand over. Any server of the company could then pose as a shim. |
| The commands trust the company's root as well | They would need one more file, and would lose revocation: `revoke` would no longer keep an admin's token from a stolen replica. An expired company certificate would also stop `status` and `backup`. |
| A second port for the commands | One more address for each replica, in every file and firewall. |
| Choose by the server name in the handshake | Clients and commands dial the same names, and an IP address sends none. A reserved name would have to be in every node's certificate, and would replace the check of the host. |
| **The commands offer one more protocol, `once-node`, in ALPN** | Chosen. |

The door never picks that protocol. It only looks whether it was offered, and then shows the node's certificate. So an earlier build, or a proxy that passes
TLS through, needs to know nothing. It is set in `keys.Trusting`, where every command gets its trust, so no command changed. Anybody may offer it, and learns only a certificate that was public before.

`http/1.1` is offered beside it, because Go's server refuses a client whose protocols are all strange to it. Our first draft put both in `Identity.Dialing`, and a test's dial of
a peer port then failed for that very reason. Doors now have `DialingDoor`.

The price: once the table is there, a stock client that trusts only `keys/ca.pem` is refused, Prometheus among them. We did not fall back to the node's certificate for names
that the company's lacks. What a client is served would then depend on how it spelt the address. To change over with no gap, give clients both roots first.

## Following the files

We read both files four times a second, and compare their contents. Times of change and inotify each miss a case: a Kubernetes Secret swaps a link two levels up, and `cp -p` keeps the time.
The table itself is followed too, so neither adopting a certificate nor giving it up needs a restart. A handshake only loads a pointer.

A change is judged once two looks agree. `cat leaf issuer > tls.crt` passes through a file that is a sound certificate with no chain, which clients would refuse.
That narrows the gap and does not close it: a writer that pauses there for half a second is believed. A leaf alone is not bad in itself, since a root may have signed it directly.

Files that are replaced one after the other are a mismatched pair for a while. That needs no rule of its own: it is a bad pair, and the last good one stays.

## What is refused

`tls.LoadX509KeyPair` alone was not enough. It takes an expired certificate, a chain from another authority, a client's certificate and a P-224 key, and it passes
in silence over a PEM block that is cut short. So:

- Every `BEGIN` must open a whole block.
- The leaf is whichever certificate fits the key, since tools write chains in both orders.
- The leaf is verified with the rest of the file as its roots. That one call covers dates, use and a wrong issuer. It does not go higher, because ordinary chains end in a cross-signature that has expired.
- One handshake is rehearsed in memory, so we keep no list of the keys that TLS can use.

Which names it has is not checked. Clients may come through a balancer whose name the configuration lacks.

We first judged each pair by itself. An independent model then renewed with the leaf alone, and with no names, and every client failed (N2911). The pair in use is evidence: it shows that this issuer
is no root, and that there were names. Both renewals are now refused. A chain that is only shorter is not, since dropping a cross-signed root looks the same. A starting node has no such evidence.

A refused pair is judged again at each look, since a certificate may arrive before its first day.

**A node does not start with a bad pair.** We weighed keeping a copy of the last good one on the data disk. That puts a company's key where its owner does not know of it, and goes on serving a key that was
withdrawn. Starting with the node's own certificate would look healthy while every client failed. So the refusal has a metric and an alert, which says that the node would not start again.

The alert on expiry pages at two days, and not at the nodes' three weeks, since some companies' certificates last a week.

## B125

Statements were signed with whatever key the authority had, and checked only as ECDSA. We could have refused other keys at `authority switch`. Accepting them is as short, one table for both
sides, and it also lets a deployment start that had already switched.
