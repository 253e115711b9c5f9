# Checking a token on every request

A replica may check 30,000 tokens a second, and must notice a revocation without a restart.

- **Our tokens** are looked up by digest in a map that is replaced whole when the tokens change: 0.14 µs, and no allocation.
  The file is polled, which works the same on every file system and after any way of copying it.
- **A JWT** costs over 100 µs to verify (ES256), which at that rate is three cores. So a good one is remembered by its digest
  until it expires or its issuer's keys change: 0.46 µs, and no allocation. A forged one pays in full each time, and nothing
  limits that. No request waits for a provider: keys are fetched beside the requests.
- **Tokens were at first not in the log**, because vouching needs a token just when there is no log to ask. The price was too
  high: see [tokens](tokens.md). A vouching is still recorded only in the replica's own output.
- **Certificates** are read again at a handshake, at most once a second. Open connections stay, so rotating closes no epoch.

`go test ./internal/setup/access -bench Check` gives the numbers. `e2e/access_test.go` sends every kind of token to every route, and
finds the routes in the source, so that a new one fails the test until it has a rule.
