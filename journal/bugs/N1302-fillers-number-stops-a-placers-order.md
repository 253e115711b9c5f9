# N1302. A cancellation by a filler's number stopped the order with that placer's number

**Found by** an independent model's test of the clients and connectors.

**Showed.** One patient had `100|101` and `101|`. DC `|101` got AA and stopped the second. The first left.

**Cause.** A number's kind counted only if one side had two numbers, and the order under the id hid every other.

**Tried, and taken out.** A number that one door had read as two kinds was only a `MayMatch`, and the order under the id then yielded to one that surely matched.
An independent model's test broke that twice. An order with no system lost its own cancellation to a next dose that carried its id, and so did `B|B` to `A|B`. Each got a success, and its dose left.

**Not taken.** To call it no match. A sender may have moved its number to the other field, and its cancellation would then be refused.

**Closed** in format 13, where [one key names an order](../one-key.md), and no second number finds one.
