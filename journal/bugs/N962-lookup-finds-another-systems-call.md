# N962. A register's lookup took the cabinet's release for its entry

**Found** by an independent model's test of the clients and connectors.

**Showed.** Both systems had one address and one mapping file, with the same lookup by hospital and order. After a lost request, a controlled order was `dispensed` with no entry.

**Cause.** The check that lookups differ saw only the calls of one system.

**Fix.** It sees all of the file's calls, and refuses the mapping if the other system has the same address.

**Cost.** Such a mapping must be mended before its shim restarts.

**Test.** `TestALookupMustNotFindTheCallOfAnotherSystemAtItsAddress`.

**With a file each.** The first fix did not compare those, since a shim's machine may have only its own. Now `init`, `up` and each shim read the other system's file too, and a shim's bundle gets it.
Two files are apart if a plain header has another value in each, or the servers' names differ, since a gateway can route by those. `TestALookupMustNotFindTheCallOfAnotherMappingAtItsAddress` shows it, and `TestAShimsBundleHasTheMappingOfAnotherSystemAtItsAddress` the bundle.

**Not chosen.** To refuse a shim whose machine lacks the other file. That would stop sound deployments as they are upgraded. Files that never meet on any machine rest on the operator's word, as every `lookup` does.
