# N660. A redirect to a replica that the Go client did not list ended the order with an error

**Showed** by reading, while making a machine's address changeable. The client matched the placement's cell to its own by any one address, and took up none of the others.
So a redirect to a replica's new address, or to one that the caller had left out, gave `is not among this client's replicas`. Nothing was admitted.

**Fix.** A redirect names a cell, and the placement says which (`cellAt` in `once/onceclient/moved.go`).

**Test.** `TestARedirectToAReplicasNewAddressLeadsToItsCell`.
