# N3040. `grow`, `retire` and `readdress` silently drop an issuer's `max_life`

**Fixed.** An independent test of a0470668's tools for operators found it.

**Promise.** P210: a JWT that lasts longer than `max_life` gets 401. P45: a good token never gets 401. The three commands say that they drop only the file's comments.

**How it shows.** Plain use. Each command rewrites `unidose.toml` without the key, exits with 0, and puts that file in the bundles and the next backup.
Nothing changes until the replicas next restart, which may be weeks later. They then go by the default of a day.

- With `max_life = "10m"`, a JWT of 12 hours got 401 before, and reads a patient's order with 200 afterwards. No JWT can be revoked, so this is the only cap.
- With `max_life = "720h"` (`--long`), a JWT of a week got 200 before, and gets 401 afterwards. Every sender with such tokens is shut out.
  The changelog's step 9 tells those sites to set this key.

It showed in every run, with each of the three commands. Both controls hold.

**Cause.** The `[[issuer]]` table of `internal/setup/config/file.toml.tmpl` has no line for `MaxLife` (`config/issuer.go:26`), and `Deployment.Save` writes only what the template lists.
By reading, no other key that has an effect is missing.

**Fix.** The template writes the key. `TestTheTemplateWritesEveryKey` holds it against every key that the file may have. That does not cover an application's own tables.
