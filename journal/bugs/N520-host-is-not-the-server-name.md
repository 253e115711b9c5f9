# N520. `Host` had the address, though TLS asked for another name

**Showed.** With an IP address and `tls.server_name`, nginx answered 404 to every call, and each was in doubt.

**Cause.** The request's URL was made from the address.

**Fix.** `System.Host` gives the name, with the port unless that is the default.

**Test.** `TestHostIsTheNameThatTLSAskedFor`.
