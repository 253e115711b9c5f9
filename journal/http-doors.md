# FHIR, and one request for each order

**Problem.** At 8,000 orders a second FHIR cost about 470 µs an order more than the JSON stream, and that did not fall with the rate.

## One reading of a resource

A body was parsed by `gjson` for its status, by `encoding/json` for its type, by `gjson` again for its shape at each depth, by `encoding/json` into a value,
by both for the allow-list, and by `gjson` for the digest. It is now cut into a tree once (`pharmacy/fhir/tree.go`), and all of those read the tree. So does a cancellation.

The two readers were given 200,000 spoiled resources. They agreed on every order, digest, withdrawal and refusal, to the word. A test keeps the earlier reader's verdicts on 5,000.
