# N2496. The simulator let a prescription expire, which its audits don't follow

**Showed.** Seeds 222036790823780 and 6520136998331, with prescriptions. The cell was off for 11 days or more, and a prescription that had ended was rightly forgotten. The audit, which says that it needs a run within one retention, called that wrong.

**Fix.** In runs with prescriptions, the stops of a cell add up to a day less than the retention. No check is changed, and other runs are as they were.

**What that leaves.** The simulator still says nothing of a prescription's expiry. Only the engine's tests do. Teaching both audits to forget would cover it.
