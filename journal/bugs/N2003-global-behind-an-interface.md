# N2003. The test kit passed a global that is changed through an interface, or a struct's map

**Found** by an independent model's [test](../test-of-outside-systems.md). The kit passed `var rates Source = &live{}` beside `go rates.Refresh()`, and a struct whose method fills its map.

**Fix.** A call through an interface is held against each of the application's methods of that name. A struct with a map, slice or pointer counts as handed on by reference.

**Test.** `TestAGlobalThatCannotBeShownToBeConstantIsNamed`.
