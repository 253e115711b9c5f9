# Cutting the guides

## The problem

The pages for integrators and authors had 45,000 words. Their sentences were short, but each fixed bug had left one, so a rule and its fifth exception weighed the same.
The glossary had over a hundred terms, and most were names from the code that no user meets. The old text is at commit f6cdbc0d.

## Options

- **Shorten each sentence.** They were short already, and shorter ones become riddles.
- **Move the details to an appendix.** It would have kept the words, and the duty to keep them true.
- **Rewrite each page from its rule,** and keep a detail only if a reader would do something else for knowing it. This was chosen.

| Pages | Words before | After, about |
| --- | --: | --: |
| Integration, less its two generated tables | 20,200 | 10,700 |
| Library and doors | 9,600 | 4,100 |
| Architecture and glossary | 6,100 | 1,950 |
| Testing | 2,100 | 500 |
| README | 910 | 730 |

## What went, and where

- Routes, roles, parameters and statuses that `openapi.yaml` has, and what `go doc` says of each method.
- How a shim renews sockets and tokens, and how the Go client steers. A reader can't act on those timings. What a server must do for them stays.
- The guide's walk through `examples/payments`, and its second tutorial. One example stays, and a test still builds all three of its files.
- The words that only the code uses are in [their own page](words-in-the-code.md), and the list of which test holds which promise is [beside the tests](../e2e/README.md).

## What went wrong

The first draft of the integration pages came out 1,200 words under its budget, and a second reading of the old text found that it had lost real limits.
Examples were that an `&` in HL7 must be escaped, and that a dose which only an incident shows counts under its prescription. Small clauses at a paragraph's end were the ones lost, so compare old and new paragraph by paragraph, and not from memory.
