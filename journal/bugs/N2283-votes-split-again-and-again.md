# N2283. Votes split again and again on slow links

**Found** by `TestOrdersAreServedOnSlowLinksWhileTwoReplicasAreDeaf`, when another change moved its random draws. It failed under 1 of 60 seeds.

**Showed.** With 250 ms on every link and three replicas left, elections split several times in a row, and the cell had no leader for ten seconds.

**Cause.** After a failed election only a random wait kept candidates apart. With three left, any two that stand within one crossing of each other split the vote.

**Fix.** After a failed election, a replica that hears a lower id ask for pre-votes counts none of its own for the time of one campaign (`replica/turns.go`). A first election is as before, and the test is unchanged.

All of 100 seeds now pass. A first try spent its one turn in a term on a late request for the term before, and changed nothing.
