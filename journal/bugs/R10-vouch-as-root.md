# R10. `vouch` as root reported success, and did nothing

**Showed.** `vouch-as-root.py`. Root vouched for three stopped replicas, which then started untrusted.

**Cause.** The marker was made as root with mode 0600, and a replica takes an unreadable marker for none.

**Fix.** Before it opens anything, `vouch` refuses unless it runs as the owner of the data folder, and names that user.

**Test.** `TestOnlyTheOwnerOfADataFolderMayVouchForIt`.

**Cost.** That refusal. A running replica can still be vouched for by anybody with the token.

**Reviewed.** A second model read it against the systemd units, and for a marker or a marker's folder that the owner can't write. Each of those ends in an error.
