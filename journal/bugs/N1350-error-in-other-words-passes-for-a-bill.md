# N1350. An error in other words, with a `ref`, passes for a bill

**Found by** an independent model's test of the clients and connectors, which called it arguable.

**Showed.** Billing over `lines` billed nothing, and replied with a `ref` beside `errorCode`, `"status": 503` or five other spellings. Each order was `dispensed`.

**No bug.** In that protocol a reply says that the call was performed, and a bill's whole reply is its `ref`. So this is a false reply that is well formed, which no promise covers.
[N1104](N1104-error-with-a-ref-passes-for-a-bill.md) catches the commonest spellings all the same. The manual now says that it catches only those.

**Not chosen.** A longer list. It has no end, and each entry can put every bill of some honest system in doubt, as N1104's first fix did. One of the seven, `{"code": 0, "message": "…"}`, is just what that honest system sent.
