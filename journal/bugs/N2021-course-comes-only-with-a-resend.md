# N2021. A dose whose course came only with its resend is not stopped

**Found** by an independent model's [test](../test-of-one-key.md), on real processes.

**Shows.** A dose is placed at the JSON door, and waits. Its resend in HL7 names a course in ORC-8. The course's DC gets AA with `no_order`, and the dose leaves.
So does a dose that format 12 admitted with ORC-8, and that still waits after the conversion. By reading, so would the override of one that format 12 rejected.

**Cause.** A dose joins its course when it is admitted. A JSON order has none, and format 12 kept only a digest of all the other numbers together.

**Not tried.** To let a resend join. That would mend the first case, but not a sender that has its CA and never resends. To hold back all cancellations of free ids after a conversion would stop no dose.

**Fixed** for every dose whose course the cell has been told: a resend that finds its order in flight joins the courses that it names, and is stopped if one was cancelled already.
`TestACourseStopsADoseThatOnlyItsResendNamedItIn` has both orders of events.

**What is left** is an upgrade step. A dose that format 12 admitted, and that is never sent again, has no course on any disk, so no rule can find it. It waits for one deadline at most, or a day for its override. The changelog says to cancel it by its own id.
