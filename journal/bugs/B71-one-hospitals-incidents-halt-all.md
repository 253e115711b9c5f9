# B71. One instance's incidents halted every hospital

**Found by** an independent model's test of the limits that the documents admitted.

**Showed.** One hospital's billing answered each call twice. After 2,048 incidents, every hospital's orders, reads and cancellations got 503.

**Cause.** The only bound on open incidents was a halt of the cell.

**Fix.** From library 1, at that limit the cell distrusts each instance that has an equal share of it. Its hospitals' new orders get 503, and their waiting doses and parked calls are held. Their reads and cancellations go on.
The cell still halts if such an instance is its system's only one.

**Cost.** The limit is softer. Orders that have released their doses make their other calls, and a second bad instance may add 1,024 incidents, and a third 682.

**Test.** `TestOneInstancesIncidentsStopOnlyItsOwnHospitals`.
