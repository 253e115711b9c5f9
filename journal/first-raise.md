# The first new version

Some fixes change what the engine decides, and a running cell of 3db4aa1d must be able to take them node by node. So they wait for a version. A version has two numbers, `rules` and `library`, and neither had ever been raised.

We began by raising both, since several faults are the pharmacy's own. Three things turned us back within minutes.

- Under rules 1 every call's id gains `:v1`. The page on outside systems tells vendors that an id has six parts, and several of our own reproductions match on `:cabinet:1`. A fix would have broken programs that follow the manual.
- The guide has each site raise the pharmacy's rules to 1 for a check of its own. A cell that is already there would have taken our changes with no raise, and its old and new replicas would have disagreed.
- What had to change was how a resend is compared and how a reply is read. Those can't differ by a task's version in any case.

So only the library was raised, to 1. The engine asks `hasLibrary(1)` wherever it decides otherwise than before. A search for that finds all the code that can go once `OldestLibrary` is raised.

The library's version is the cell's, and not a task's. An order that is in flight at the raise so begins under one and ends under the other, and each change must allow for that.
