# S9. A thief's token could not be revoked

**Showed.** `token-that-cannot-be-revoked.py`. No command line can spell a name with a NUL, and a terminal's escapes wiped rows of `token list`.

**Cause.** A token's texts could hold any character.

**Fix.** A token is refused if its name, a hospital, or who issued or revoked it has a character that is not printable.

**Test.** `TestATokenWithTextThatCannotBePrintedIsRefused`.

**Cost.** A `tokens.toml` with such a token is refused, and the error names the token.

**Reviewed.** A second model read whether a revocation, whose name is not checked, could put a name in the list. It can't, since one that matches
no token is not kept.
