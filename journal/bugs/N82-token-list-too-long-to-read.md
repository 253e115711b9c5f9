# N82. A thief could make the list of tokens too long for `token revoke` to read

**Showed** in the [check of SECURITY.md](../stolen-secrets.md). An admin's token filled the list with 18 tokens whose hospital was 900,000 times `<`. `unidose token revoke` then timed out on that cell. It worked only
through `tokens.toml`, which replicas on other machines don't share.

**Cause.** The command reads the list first. The door escaped it for HTML, which makes six bytes of that one, and a client reads at most 64 MiB.

**Fix.** The door no longer escapes a protobuf message for HTML, so no text takes over twice its size. The same theft was then revoked in the cell.

**Test.** `TestAListOfTokensIsAtMostTwiceAsLongAsTheCellKeepsIt`.

**Cost.** None.

**Reviewed.** A second model looked for other text that grows. A control character would, but a token with one is refused.
