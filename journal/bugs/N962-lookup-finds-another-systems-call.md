# N962. A register's lookup took the cabinet's release for its entry

**Found** by an independent model's test of the clients and connectors.

**Showed.** Both systems had one address and one mapping file, with the same lookup by hospital and order. After a lost request, a controlled order was `dispensed` with no entry.

**Cause.** The check that lookups differ saw only the calls of one system.

**Fix.** It sees all of the file's calls, and refuses the mapping if the other system has the same address. Two systems that share an address but have a file each are not compared, since a shim's machine may have only its own.

**Cost.** Such a mapping must be mended before its shim restarts.

**Test.** `TestALookupMustNotFindTheCallOfAnotherSystemAtItsAddress`.

**Still open.** Two files with the same lookup at one address pass the check, even where both are at hand. `testdata/known-bugs/calls/two_mappings_at_one_address_test.go` shows it.
