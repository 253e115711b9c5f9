# N694. An instance that was removed took another's place among those awake

**Showed.** By reading, and then in a test. An instance is listed by mistake and never called. An order waits for it. The operator removes it, and gives its hospital another.

**Cause.** The removed instance was put to sleep before its waiting calls left it. Each of those roused it again, under its place in the old directory. That displaced whichever instance now had the place.
No tick attended to that one, so its lost calls never came into doubt, and no checkpoint had its epoch.

**Fix.** A removed instance's epoch is filed, and it stays marked as awake, so nothing lists it again.

**Test.** `TestAnInstanceThatIsRemovedWhileAnOrderWaitsForItDisplacesNoOther`.
