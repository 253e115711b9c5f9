# N1. A JWT's subject could forge rows of `acts` and `incidents`

**Showed.** By reading. A subject with a newline or a terminal's escape is printed raw as who acted.

**Cause.** Any text was taken for a subject.

**Fix.** A JWT whose subject is not printable gets 401, by the rule of [S9](S9-unspellable-token.md).

**Test.** `TestBadJWTsAreRefused`.

**Cost.** Such JWTs are refused.

**Reviewed.** A second model read the check of the subject, ran no further case, and found nothing.
