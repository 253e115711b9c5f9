# Who names an order

**Problem.** At most once rests on a resend having its order's hospital and id. At the HL7 door a site's settings say where those are, and each replica read them from its own file. [B18](bugs/B18-edited-site-doubles-a-resend.md) doubled a dose by one edit.

| Option | Why not, or why |
| --- | --- |
| Refuse to start a replica whose file differs. | It needs the cell's copy all the same, and a change would stop every replica. |
| Look under ORC-2 as well. | It misses the opposite edit, a site that is removed, and a change of hospital. |
| Put the text's digest on the chart, and reject a second order that has it. | It is atomic and needs no new setting. But a cancellation would still name the wrong order, and the resend of a cancelled order would dispense. |
| Let each replica add its file's naming to the log, and look under all the others. | Operators would have no new step. But two replicas that differ could each look, find nothing, and place. |
| **Keep the naming with the cell's settings.** | Chosen. There is one naming at each point of the log. |

**How.** `Sections.Agreed` gives the library a text, which a cell takes at its founding or its raise, and changes by `settings --apply`. A door goes by the cell's text.

My first design stopped there. But a replica that has just started, or lags, has not applied the cell's latest text, and its proposal can commit long afterwards. So each request bears the checksum of the text that it was read by, and admission refuses any other with 503.

Once a change has committed, nothing more is admitted under the former naming. So a read under the former name is final, and the door makes one before it places an order or cancels one. The cell keeps former texts for a retention.
`unfence` refuses a cell whose text is not the file's, since a backup may be from before a change.

A replica whose file gives a facility another *hospital* places none of its new orders. By the cell's naming, a new facility's doses could leave another hospital's cabinet, or be refused for good.

**Later.** An early cancellation under a former name, and a move to a younger cell, were mended afterwards: see [B18](bugs/B18-edited-site-doubles-a-resend.md).
