# B39. A stream and the Go client gave no sign of an incident

**Found by** an independent model's test of the JSON door.

**Showed.** After a false resolution, an order's `PUT` had `Unidose-Incidents: 1`. Its line said `200 rejected out_of_stock` and no more, though a dose had left.

**Cause.** A line carried two of its `PUT`'s headers, and not that one. The Go client dropped it too, with a 424's `detail`. The commands read incidents only after a failure, and needed the role `reading` for that.

**Fix.** A line has `incidents`. The clients' records and a feed's outcomes have `Incidents`. The commands go by that count, after a rejection too, so `order` with only the role `ordering` no longer puts a 403 in the trail.

**Weighed, or tried and dropped.** To return an error from `Place` would be louder. But its errors mean "not admitted" or "send it again", and neither is true.

**Cost.** `order` and `submit` exit 1 for a rejected order that has an incident.

**Test.** `TestALineSaysThatItsTaskHasIncidents` and `TestAnOrdersIncidentsComeWithItsRecord`.
