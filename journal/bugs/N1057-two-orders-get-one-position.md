# N1057. A restore gave two orders one position

**Found** by an independent model's second test of the operator's tools, on real processes.

**Showed.** In the lost time an order was rejected and overridden. Another hospital's was dispensed between the two, and that hospital moved away. After the restore the rejected order had the dispensed one's cell and position.

**Cause.** A rebuilt rejection takes a position that the logs skip, but only the lines that were replayed counted.

**Fix.** The position of every logged act of the cell is taken, whoever has its hospital now.

**Cost.** Eight bytes of the command's memory for each such line.

**Test.** `TestAnOverriddenOrderTakesNoPositionOfAHospitalThatHasLeft`.
