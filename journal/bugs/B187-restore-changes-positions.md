# B187. A restore changed the positions of dispensed orders

**Found** by an independent test of a0470668.

**Showed** when a hospital moved in the lost time, then had an override, and both cells were restored. Four of seven records showed another `position`.

**Cause** The rebuilt rejection of a later stay got no position. The cell gave it a new one, which closed every logged position below.

**Fix** It takes the nearest free position below its override's, in that one's cell. With lanes the override skipped just that one. Under total ordering the position in another cell may also be that of a task which changed nothing.

**Test** `TestAnOverrideInAForgottenStayChangesNoDosesSeat`.
