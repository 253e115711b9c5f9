# N1205. An application could give two roles one name

**Found by** an independent model's test of the clients, as a lead.

**Showed.** `Words{Resolver: "admin"}` was taken. By the code, every admin's token was then a resolver's, and nobody could operate the cell. A tenant and a subject of one name would share a flag and a parameter.

**Cause.** Each word was checked alone.

**Fix.** Such an application is refused as it starts.

**Cost.** None.

**Test.** `TestNoTwoRolesAndNoTwoNounsShareAWord`.
