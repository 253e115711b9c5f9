# B122. A short absence fetched the whole state

**Found** by an independent stress test. **Cause:** a snapshot used nothing of the disk that it replaced.

**Fix.** It now carries only what the receiver lacks of the archive. [Catching up](../catching-up.md) has the options and the figures.
