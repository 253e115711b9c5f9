# N2400. A refusal searches all the others

**Showed.** In a profile of a cell that had fallen behind with 6,100 hospitals and a short window, answering its 422s took 10% of the nodes' time. Reading every order took 5%.

**Cause.** A replica keeps the latest refusals of 2,048 pairs of a token and a hospital. With more hospitals than that, most refusals made it search all the pairs for the stalest, under the lock that every read's trail needs.
Each also built a replacer of 18 words, to say a reason that had no blank in it.

**Mended.** Each token's lists are kept in order of use, and the tokens in order of size. On a busy machine `BenchmarkARefusalAmongAllHospitals` took 3.4 µs where it had taken 779, and with a token for each hospital 5.6 for 273.
`TestTheStalestRefusalsAreForgottenFirst` passes on both, and shows that the same ones are kept.
