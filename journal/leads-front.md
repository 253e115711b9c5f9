# Leads about the JSON door, budgets, the console and the Go client

These were followed by reading the code, unless a bug is named.

| Lead | Result |
| --- | --- |
| `/v1/attempts` with no system | Fixed: [N1204](bugs/N1204-attempts-at-no-system.md). |
| `Words` that collide | Fixed: [N1205](bugs/N1205-two-roles-with-one-name.md). |
| `orders?after=-1-0-0` gets 200 | Gone. A cursor must be one that a page could give. |
| `order` with only the role `ordering` asks for incidents | Gone. It goes by the answer's own count. |
| A token with a newline makes the Go client retry for ever | Gone: [N950](bugs/N950-token-with-a-newline.md). |
| An expired JWT's connections stay open | The manual says so. Each request on them gets 401. |
| `token issue` under a token that is no admin's exits 0 | It takes the right to write `tokens.toml`, which is the documented way back when no admin is left. The cell's refusal is printed. |
| The cursor `parked` can name another hospital | It does show that hospital's id, and nothing of its orders. Left. |
| If the doses can't be read, the console bounds an override of an override by its own quantity | So it does, and the dialog says so first. It errs toward no dose. Left. |
| Many subjects of one JWT issuer may together pass the budget of reads | Each may begin one read. Not played. |
| An outage under load, beside tokens that fill the port's memory and the budget of reads | Each was measured alone. Together they may pass 1 GiB. Not played. |
