# N695. A new path was not taken for a new address

**Showed.** By reading, and then in a test of the shim. It was not played on real processes.

**Cause.** An epoch's address was a hash of the host, the port and the server's name. Over HTTP a gateway can choose the controller by `path`. After a change of that alone there was no quiz,
so another controller would have called the old one's doubts void, as in [N572](N572-successor-voids-an-old-doubt.md).

**Fix.** The path is part of the hash.

**Test.** `TestAllThatChoosesAControllerIsPartOfItsAddress`.
