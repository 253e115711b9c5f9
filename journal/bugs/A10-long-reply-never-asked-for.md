# A10. A reply that was once over 4 MiB was never asked for again

**Showed.** `long-reply-is-never-asked-for-again.py`: rubbish got into one reply of a cabinet that can settle, and its order and bin waited for a person.

**Cause.** The engine never settled a call that was marked `Endless`, because the answer could have held up every other.

**Fix.** Such a question now has a connection of its own ([C14](C14-endless-line.md)), so the exception is gone. It is asked with the doubling waits of any bad reply, and a
harmless call gets its second chance too.

**Test.** `TestABadReplyIsAskedForEverMoreRarelyEvenIfItWasEndless`. The reproduction holds.

**Cost.** A reply that is always endless is read again, up to 4 MiB of it, about every three minutes until a person resolves its call.

**Tests replaced.** `TestABadReplyIsAskedForEverMoreRarelyAndAnEndlessOneNever` asserted the bug. Its successor demands the same waits of both kinds of reply.

**Reviewed.** A second model compared the replaced test with the old one: it demands the same waits, and that the question is asked apart. Nothing was found.
