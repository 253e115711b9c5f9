# B178. Removing the last spare blinded the shims

**Found by.** An independent test of a0470668.

**Showed.** Two of the first machines had each other's names, and the idle spare was removed from the file. Restarted shims counted three replicas, and one crash failed the next order.

**Cause.** Shims, machines, `vouch`, `status` and `restore` all took a file with no spare for a cell with no handover.

**Fix.** A cell's machines and its shims always follow its holders, and the commands always ask. With no spare, a machine repeats its word once a second, and not four times.

**Test.** `TestSwappedNamesAreFollowedOnceTheLastSpareIsRemoved`.
