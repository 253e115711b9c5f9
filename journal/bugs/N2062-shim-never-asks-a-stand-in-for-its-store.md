# N2062. No shim asked a stand-in for its `store`

**Found** by an independent model's [test](../test-of-format-13.md). An earlier build's stand-in should have logged that question as a void, and had not.

**Cause.** A stand-in has `store` by its table. The shim took that table out of the system's configuration before it read the abilities.
So a stand-in's first call needed a person if it was lost, and a copy of its folder could pass for it. The simulator builds its shims otherwise, and `store = true` worked.

**Fix.** The ability is read before the table goes.
