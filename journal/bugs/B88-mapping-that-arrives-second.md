# B88. A mapping that arrived after `unidose.toml` was never read

**Found by** an independent model's test of the operator's tools.

**Showed.** A bundle was copied file by file. `systems --apply` succeeded, and the new instance's orders failed.

**Cause.** The watcher noted the configuration as seen, whether or not it could be taken up.

**Fix.** It notes only a success, and tries anything else again each second. Each new error is logged once. Replicas and stand-ins share the watcher, so they too outlast a passing failure to load the file.

**Test.** `TestAConfigurationIsOfferedUntilItIsTakenUp` fails without the fix.

**Cost.** A bad configuration is parsed once a second.
